// What a node can tell of a player whom it has reset or refused.
#pragma once

#include <absl/time/time.h>

#include <deque>
#include <nlohmann/json.hpp>

#include "fabric/base/ending_log.h"
#include "membership/membership.h"
#include "membership/service.h"

namespace ff {

// The clients, or the anycast addresses, that a question is about.
struct Ends {
  IpAddress first;
  IpAddress last;
  uint16_t port = 0;  // 0 stands for any.

  // "ADDRESS", "ADDRESS:PORT" or "NETWORK/BITS". An empty text means all.
  static std::optional<Ends> parse(std::string_view text);
  bool has(const Endpoint& end) const {
    return first.bytes <= end.address.bytes && end.address.bytes <= last.bytes &&
           (port == 0 || end.port == port);
  }
};

// Appends the newest of the log's endings that are between these. It is quick enough for the packet thread.
// Returns whether it left older ones out.
bool find_endings(const EndingLog& log, const Ends& clients, const Ends& services,
                  std::vector<Ending>& found);

// An ending names its host by id, and is often asked about after that host has been retired.
class HostNames {
 public:
  void observe(std::shared_ptr<const Membership> membership);
  // SITE/HOST, or empty.
  std::string name_of(NodeId host) const;

 private:
  void note_departures(const std::vector<HostRecord>& before, const std::vector<HostRecord>& after);
  std::string full_name(const HostRecord& host) const {
    return membership_->site_record.names[host.node.site] + "/" + host.name;
  }

  std::shared_ptr<const Membership> membership_;
  std::deque<std::pair<NodeId, std::string>> retired_;  // The newest last.
};

// {"endings": [{"age_ms", "lasted_ms", "protocol", "client", "service", "service_name", "ending", "cause",
// "host"}]}
nlohmann::json endings_json(const std::vector<Ending>& endings, const HostNames& names,
                            const std::vector<Service>& services, Time now);
// Gives one of those its "time", by its age.
void date_ending(nlohmann::json& row, absl::Time now);

}  // namespace ff
