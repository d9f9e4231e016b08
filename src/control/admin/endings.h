// What a node can tell of a player whom it has reset or refused.
#pragma once

#include <deque>
#include <nlohmann/json.hpp>

#include "fabric/base/ending_log.h"
#include "membership/membership.h"

namespace ff {

// "ADDRESS" or "ADDRESS:PORT". The first gives the port 0, which stands for any.
std::optional<Endpoint> parse_client(std::string_view text);

// Appends the newest of the log's endings that are this client's. It is quick enough for the packet thread.
void find_endings(const EndingLog& log, const Endpoint& client, std::vector<Ending>& found);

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

// {"endings": [{"age_ms", "protocol", "client", "service", "ending", "cause", "host"}]}
nlohmann::json endings_json(const std::vector<Ending>& endings, const HostNames& names, Time now);

}  // namespace ff
