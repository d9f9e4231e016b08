// Many networks let a machine send only from its own address. A host in one takes players and never answers
// them, and nothing on the host shows it. So the agent sends a probe from each anycast address, the way that
// its replies go, to a forwarder in another site: the listener.
//
// Silence alone proves nothing. The listener may be dead or cut off, and it or its network may well drop what
// comes from the anycast address. A probe counts as missed only if the same listener hears, at the same time,
// one from the host's own address, and one that a forwarder has sent from the anycast address. And a TCP
// client that hears the host overrules any number of missed probes.
//
// Each address of each service fails by itself. A host with several exits also tests each of those, and
// leaves one that fails.
#pragma once

#include "fabric/knowledge.h"
#include "fabric/placement/backends.h"
#include "fabric/replies/reply_sender.h"
#include "fabric/tcp/receipts.h"
#include "fabric/transport/transport.h"

namespace ff {

class ReplyTest {
 public:
  // `uplink` sends from the host itself, even if its replies take an exit.
  ReplyTest(const Knowledge& node, Transport& transport, Ports& players, Ports& uplink,
            const Backends& backends, Receipts& receipts, LentHolds& lent, ReplySender& sender);

  void on_heard(const msg::ProbeHeard& heard);
  // It sends nothing unless the host's network `is_in_order` otherwise.
  Time tick(bool is_in_order);

  // Empty unless the replies from some address do not get out.
  const std::string& fault() const { return fault_; }
  bool refuses(const Flow& flow) const;
  // A bit for each service that has no tested address left.
  uint64_t closed() const { return closed_; }
  uint32_t filtered() const { return filtered_; }
  // Its address is tested soon, so that it can be refused in time.
  void on_newcomer(const Flow& flow) { newcomer_ = flow; }
  // Takes the hold from the kernel, if the agent must see its packets.
  void watch(Hold& hold) const;
  // Whether the address has failed, and this connection's replies must have been lost too. An older UDP flow
  // shows nothing by itself, and its reset would be wrong if only the probes were filtered.
  bool has_lost_replies_of(const Hold& hold) const;
  // For such a connection: whether it has come too late to get any reply.
  bool has_lost_all_replies_of(const Hold& hold) const;
  // Probes have begun to be missed, so the agent must see every acknowledgement.
  bool is_suspicious() const { return is_suspicious_; }
  // For a second nothing has shown that packets get out, though something should have.
  bool replies_seem_lost() const;

  void serialize(Archive& archive);

 private:
  // Who sends a trial's probes to the listener.
  enum Probe : uint8_t {
    kAnycast,     // The host, from the anycast address.
    kOwnAddress,  // The host, by the same way.
    kNeighbour,   // A forwarder of its site, from the anycast address, as are the next two.
    kThirdSite,   // A forwarder elsewhere, for a site that has the check on all its machines.
    kInward,      // The listener, to the neighbour: a filter between the sites would stop this one too.
    kProbes,
  };

  struct Test {
    Endpoint source;
    ServiceId service = 0;
    NodeId exit = NodeId::kNone;  // It sends the probes, if the test is of that exit alone.
    Time due{};
    uint32_t turn = 0;  // It chooses the listener, and stays with one that hears.
    Time proven_at{};
    Time unheard_since = Time::max();
    uint32_t misses = 0;
    Time missed_at{};

    void note_proven(Time at, Duration rest);
    bool has_failed() const;
    // Its last proof is.
    bool is_older_than(const Hold& udp) const { return udp.udp.first_heard_at >= to_seconds(proven_at); }
  };

  struct Trial {
    uint64_t number = 0;
    size_t test = 0;
    Time sent{};
    std::array<std::optional<IpAddress>, kProbes> heard_from{};

    bool is_a_miss(const IpAddress& anycast) const;
  };

  void list_tests();
  void start_next_trial(bool of_an_exit);
  void start_trial(Test& test);
  void send_controls(const Test& test, SiteId own_site, Peer& listener, std::span<const SiteId> far_sites);
  Peer* forwarder_in(SiteId site, size_t turn) const;
  // The host sends it itself, unless a forwarder is named.
  void send(Probe probe, const Endpoint& from, const Endpoint& to, Peer* by = nullptr);
  void review();
  void review_addresses();
  void review_exits();
  void hurry_for_newcomer();
  bool can_probe(const Test& test) const;
  bool is_of(const Test& test, const Flow& flow) const;
  bool is_shut(const Test& test) const;
  const Test* find_failed(const Flow& flow) const;

  const Knowledge& node_;
  Transport& transport_;
  Ports& players_;
  Ports& uplink_;
  const Backends& backends_;
  Receipts& receipts_;
  LentHolds& lent_;
  ReplySender& sender_;
  const uint64_t first_nonce_;
  std::vector<Test> tests_;
  uint32_t lists_ = 0;               // The node's services when those were listed.
  std::vector<NodeId> exits_;        // And its exits.
  std::array<Trial, 128> trials_{};  // The latest, by number.
  uint64_t last_trial_ = 0;
  Time due_{};
  Time heard_at_{};  // Any probe that the host has sent itself.
  Time silent_since_ = Time::max();
  bool is_suspicious_ = false;
  std::string fault_;
  uint64_t unheard_ = 0;  // A bit for each service whose tested addresses have all failed.
  uint64_t closed_ = 0;
  uint32_t filtered_ = 0;
  std::optional<Flow> newcomer_;
};

}  // namespace ff
