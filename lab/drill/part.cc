#include "lab/drill/part.h"

#include <fmt/format.h>

#include <set>

#include "control/config/toml_reader.h"
#include "lab/fleet/text_file.h"

template <>
struct nlohmann::adl_serializer<ff::Duration> {
  static void to_json(json& out, ff::Duration duration) { out = duration.count(); }
  static ff::Duration from_json(const json& in) { return ff::Duration{in.get<int64_t>()}; }
  static void from_json(const json& in, ff::Duration& duration) { duration = from_json(in); }
};

namespace ff::lab {

using nlohmann::json;

// NOLINTBEGIN(misc-use-internal-linkage): the library finds these by their arguments' namespace.
void to_json(json& out, const Histogram& histogram) { out = {histogram.buckets(), histogram.max()}; }
void from_json(const json& in, Histogram& histogram) {
  histogram = Histogram(in.at(0).get<std::vector<uint64_t>>(), in.at(1).get<Duration>());
}

void to_json(json& out, const Slice& slice) { out = {slice.packets, slice.resets, slice.worst_added_delay}; }
void from_json(const json& in, Slice& slice) { slice = {in.at(0), in.at(1), in.at(2).get<Duration>()}; }

// A part knows no standstills, so of its worst delays only the highest matters.
void to_json(json& out, const Series& series) {
  out = {series.by_site, series.worst_delays.empty() ? Duration{} : std::ranges::max(series.worst_delays)};
}
void from_json(const json& in, Series& series) { series = {in.at(0), {in.at(1).get<Duration>()}}; }
// NOLINTEND(misc-use-internal-linkage)

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Figures, counts, excused, known, added_delay, fabric_delay,
                                   bystander_delay, round_trip, reset, setup, lab_lateness, census, series,
                                   examples)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CrosslinkFigures, lateness, lost)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostSeconds, accepted, weight)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Breakdown, misses, hosts, last_fault_s, crosslink)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Tally, figures, breakdown, timed_part, client_workers, server_workers)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RoleCost, cpu_s, busiest_cpu_s, rss_bytes, counters, most_opened, unused)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RelayFigures, datagrams, bytes, lost, overflowed, late)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MachineFigures, count, cores, busy_cores, busiest_share, clock_error,
                                   start_time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SlowMotionFigures, factor, busiest_node_cores)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Measurements, forwarders, agents, etcd, lab_cpu_s, wide_area_bytes, relay,
                                   events, worst_event_lateness, longest_catch_up, unfinished_chores,
                                   unseen_faults, votes_left, holds_left, refusals_in_overload, machines,
                                   slow_motion, void_reason)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Part, run, seed, scale, machine, machines, dark_machines, tally,
                                   measurements)

namespace {

Part read_part(const std::filesystem::path& path) {
  try {
    return json::parse(read_small_file(path)).get<Part>();
  } catch (const json::exception&) {
    throw InputError(path.string() + ": not a part that `flowfabric drill --part` wrote");
  }
}

void add(RoleCost& sum, const RoleCost& other) {
  sum.cpu_s += other.cpu_s;
  sum.most_opened = std::max(sum.most_opened, other.most_opened);
  sum.unused += other.unused;
  sum.busiest_cpu_s = std::max(sum.busiest_cpu_s, other.busiest_cpu_s);
  sum.rss_bytes += other.rss_bytes;
  for (const auto& [name, count] : other.counters) sum.counters[name] += count;
}

void add(MachineFigures& sum, const MachineFigures& other) {
  sum.count += other.count;
  sum.cores += other.cores;
  sum.busy_cores += other.busy_cores;
  sum.busiest_share = std::max(sum.busiest_share, other.busiest_share);
  sum.clock_error = std::max(sum.clock_error, other.clock_error);
  sum.start_time = std::max(sum.start_time, other.start_time);
}

void add(Measurements& sum, const Measurements& other) {
  for (const auto role : {&Measurements::forwarders, &Measurements::agents, &Measurements::etcd}) {
    add(sum.*role, other.*role);
  }
  add(sum.machines, other.machines);
  sum.slow_motion.busiest_node_cores =
      std::max(sum.slow_motion.busiest_node_cores, other.slow_motion.busiest_node_cores);
  sum.lab_cpu_s += other.lab_cpu_s;
  std::ranges::transform(sum.wide_area_bytes, other.wide_area_bytes, sum.wide_area_bytes.begin(),
                         std::plus());
  sum.relay += other.relay;
  sum.events = std::max(sum.events, other.events);
  sum.worst_event_lateness = std::max(sum.worst_event_lateness, other.worst_event_lateness);
  sum.longest_catch_up = std::max(sum.longest_catch_up, other.longest_catch_up);
  std::ranges::copy(other.unfinished_chores, std::back_inserter(sum.unfinished_chores));
  sum.unseen_faults = std::max(sum.unseen_faults, other.unseen_faults);
  if (sum.void_reason.empty()) sum.void_reason = other.void_reason;
  sum.votes_left += other.votes_left;
  sum.holds_left += other.holds_left;
  sum.refusals_in_overload += other.refusals_in_overload;
}

}  // namespace

void write_part(const std::filesystem::path& path, const Part& part) { write_text(path, json(part).dump()); }

Part merge_parts(const std::vector<std::filesystem::path>& paths) {
  Part sum = read_part(paths.at(0));
  std::set<size_t> found{sum.machine};
  for (const std::filesystem::path& path : std::span(paths).subspan(1)) {
    const Part part = read_part(path);
    if (part.run != sum.run) {
      throw InputError(fmt::format("{} and {} are from different runs", paths[0].string(), path.string()));
    }
    if (!found.insert(part.machine).second) {
      throw InputError(fmt::format("{}: a second part of machine {}", path.string(), part.machine));
    }
    sum.tally.merge(part.tally);
    add(sum.measurements, part.measurements);
  }
  for (size_t machine = 0; machine < sum.machines; ++machine) {
    if (found.contains(machine) || std::ranges::count(sum.dark_machines, machine) > 0) continue;
    throw InputError(fmt::format("the part of machine {} is missing", machine));
  }
  return sum;
}

}  // namespace ff::lab
