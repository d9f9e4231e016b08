// What the workers count beside the checker's figures: where and when promises were missed, how new
// connections spread over the hosts, and what the way between the machines did to players' packets.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "lab/check/figures.h"
#include "lab/check/record.h"

namespace ff::lab {

struct CrosslinkFigures {
  Histogram lateness;  // Of each packet, beyond the time that its player's link takes.
  uint64_t lost = 0;
};

// One host, for each second of the timed part.
struct HostSeconds {
  std::vector<uint64_t> accepted;
  std::vector<uint64_t> weight;  // Of all its game servers; 0 while it is out of service.
};

struct Breakdown {
  // The violation, its second, the site where the player last came in, and the server's site.
  using Miss = std::tuple<Count, int64_t, int, int>;

  std::map<Miss, uint64_t> misses;
  std::vector<HostSeconds> hosts;
  size_t last_fault_s = 0;
  CrosslinkFigures crosslink;

  void note_miss(Count violation, const Story& story, const Record& record, Time zero);
  void add_host(int host, std::vector<uint64_t> accepted, const Record& record, Time zero, Time stop);
  void merge(const Breakdown& other);

  // Why the run says nothing about the product, or an empty string.
  std::string void_reason() const;
  void add_to(nlohmann::ordered_json& report) const;
};

}  // namespace ff::lab
