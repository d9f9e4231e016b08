// Only a fabric's own traffic can tell where each network comes in, since that depends on BGP. This asks the
// hosts, and gives each network the site that most of its connections use.
#pragma once

#include "control/operate/safety.h"
#include "membership/network_map.h"

namespace ff {

// Some site's players are displaced, and would be learnt as another's.
Objection against_learning(const Survey& survey);

class NetworkCensus {
 public:
  explicit NetworkCensus(bool trusts_udp) : trusts_udp_(trusts_udp) {}

  // Returns how many hosts did not answer.
  size_t take(AdminClient& admins, const Survey& survey);
  // An agent's answer.
  void add(const nlohmann::json& entrances, size_t sites);

  // The busiest first, and then those of `earlier` that were not seen, as far as a map has room.
  std::vector<MappedNetwork> networks(std::span<const MappedNetwork> earlier) const;
  size_t seen() const { return counts_.size(); }
  uint64_t connections() const { return connections_; }
  // Those that use the site that their network is given.
  uint64_t agreeing() const;

 private:
  bool trusts_udp_;
  std::map<std::string, std::map<SiteId, uint64_t>> counts_;
  uint64_t connections_ = 0;
};

}  // namespace ff
