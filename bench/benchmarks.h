// The benchmarks. Each throws if any answer is wrong, and otherwise returns its figures.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>

namespace ff::bench {

using Figures = nlohmann::ordered_json;

struct EngineOptions {
  uint64_t seed = 0;
  uint32_t hosts = 64;
  std::vector<uint32_t> millions{1, 30};  // Of flows, in rising order.
  uint64_t packets = 30'000'000;          // Timed at each size.
};
Figures run_engine(const EngineOptions& options);

struct WireOptions {
  uint64_t seed = 0;
  uint32_t rounds = 1;
  uint16_t threads = 1;           // And cores, for the two figures that can use several.
  std::vector<std::string> only;  // Names of figures; none means all.
};
Figures run_wire(const WireOptions& options);

struct AdmitOptions {
  uint64_t seed = 0;
  uint32_t seconds = 60;
  uint32_t window = 1024;  // Connections that each site may have waiting for their SYN-ACK.
  bool alone = false;
};
Figures run_admit(const AdmitOptions& options);
double measure_conntrackd(uint64_t seed, const std::vector<int>& cores);

// `wire` starts this on its rig.
[[noreturn]] void run_udp_relay(uint32_t hosts);

}  // namespace ff::bench
