// The state of the emulated wide-area network: the topology's links, with the faults in force laid over them.
#pragma once

#include <array>
#include <atomic>
#include <list>
#include <map>
#include <memory>
#include <mutex>

#include "lab/scenario/milliseconds.h"
#include "lab/scenario/scenario.h"
#include "membership/ids.h"
#include "packet/address.h"
#include "packet/time.h"

namespace ff::lab {

struct LinkConditions {  // One direction.
  bool cut = false;
  Duration delay{};
  Duration jitter{};
  double loss = 0;
  double duplicate = 0;
};

struct SiteConditions {
  bool down = false;
  uint32_t outages = 0;  // What waits inside a site is lost when this changes.
  Duration replication_lag{};
  Duration membership_lag{};
};

// One direction between two nodes, by their wide-area addresses.
struct BrokenPath {
  Event cause;
  Endpoint from;
  Endpoint to;
  // If only one 4-tuple fails, it is that of the first datagram.
  std::shared_ptr<std::atomic<uint16_t>> source_port = std::make_shared<std::atomic<uint16_t>>(0);

  bool loses(const Endpoint& sender, uint16_t sent_from, const Endpoint& receiver) const;
};

struct Conditions {
  std::vector<BrokenPath> broken_paths;
  std::array<std::array<LinkConditions, kMaxSites>, kMaxSites> links;  // [from][to]
  std::array<SiteConditions, kMaxSites> sites;
  std::map<NodeId, Endpoint> kernels;  // The hosts for whose kernels the relay answers, and where.
};

// Any thread may use it.
class Network {
 public:
  explicit Network(Topology topology);

  // Events that do not concern the network are ignored. Faults may overlap: delays add up, losses compound,
  // and a link is cut while any fault cuts it.
  void begin(const Event& event);
  void end(const Event& event);
  // Between the event's node and one of its peers, until the event ends.
  void break_path(const Event& event, const Endpoint& node, const Endpoint& peer);
  // For the kernel of that host, or of none.
  void answer_at(const Endpoint& address, NodeId host);

  std::shared_ptr<const Conditions> conditions() const;

 private:
  void publish();

  const Topology topology_;
  mutable std::mutex mutex_;
  std::list<Event> faults_;
  std::vector<BrokenPath> broken_paths_;
  std::array<SiteConditions, kMaxSites> power_;
  std::map<NodeId, Endpoint> kernels_;
  std::shared_ptr<const Conditions> conditions_;
};

}  // namespace ff::lab
