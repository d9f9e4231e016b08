// What flowfabric is compared with. nginx and conntrack get the most flows that they can hold by default.
#include "bench/contestants.h"
#include "bench/measure.h"
#include "bench/trials.h"
#include "io/bpf_object.h"

extern "C" const uint8_t ff_bpf_xdp_relay[], ff_bpf_xdp_relay_end[];

namespace ff::bench {
namespace {

constexpr uint32_t kPeerHosts = 64;
constexpr uint32_t kRelayFlows = 1'000'000;
constexpr uint32_t kNginxFlows = 16'000;       // Each takes a descriptor and an ephemeral port.
constexpr uint32_t kConntrackFlows = 250'000;  // The table's limit is 262,144.

// For contestants that pass UDP packets on as they are, but for their addresses.
Score measure_with_plain_udp(
    uint64_t seed, uint32_t flows, bool stateful,
    decltype(Offer::make_sender) make_sender = [](size_t) { return make_ethernet_sender(); }) {
  const Population population(seed, flows, Protocol::kUdp);
  const auto check = [&](Bytes payload, Tally& tally, Hosts::Send /*answer*/) {
    tally.count(payload.size() == Population::kUdpPayload && population.intact(payload), payload);
    ++tally.datagrams;
  };
  Trials trials(population, std::move(make_sender), [&] { return check; });
  std::this_thread::sleep_for(500ms);
  if (stateful) trials.open_flows();
  return {trials.highest_pps(1e5)};
}

}  // namespace

Score measure_bare_relay(Rig& rig, uint64_t seed, Way way, uint32_t hosts) {
  const size_t cores = rig.cores().size();
  for (size_t relay = 0; relay < cores; ++relay) {
    rig.start({program_path("flowfabric-bench"), "udp-relay", fmt::to_string(hosts)});
  }
  const Population population(seed, kRelayFlows, Protocol::kTcp);
  Trials trials(
      population, [=](size_t thread) { return make_sender(way, thread % cores); },
      [&] { return std::bind_front(check_frames, population); }, cores);
  std::this_thread::sleep_for(500ms);
  return {trials.highest_pps(2e5 * static_cast<double>(cores))};
}

Score measure_bare_xdp_relay(Rig& rig, uint64_t seed) {
  Inheritance none;
  const BpfObject relay({ff_bpf_xdp_relay, ff_bpf_xdp_relay_end}, {}, none);
  Descriptor card;
  rig.space().inside([&] { card = reserve_xdp("inside", true); });
  replace_xdp(card, relay.program("relay"));
  return measure_with_plain_udp(seed, kRelayFlows, false);
}

Score measure_router(Rig& rig, uint64_t seed, uint32_t hosts) {
  rig.space().run("sysctl -q net.ipv4.ip_forward=1");
  return measure_with_plain_udp(seed, kRelayFlows, false,
                                [=](size_t) { return make_addressing_sender(hosts); });
}

Score measure_nginx(Rig& rig, uint64_t seed) {
  std::string servers;
  for (uint32_t host = 0; host < kPeerHosts; ++host) {
    servers += fmt::format("server {};\n", host_address(host).to_string());
  }
  constexpr std::string_view kConfig = R"(
    load_module /usr/lib/nginx/modules/ngx_stream_module.so;
    daemon off; master_process off; error_log stderr; pid {pid};
    events {{ worker_connections 40000; multi_accept on; }}
    stream {{
      upstream hosts {{ hash $remote_addr$remote_port; {servers} }}
      server {{ listen 198.51.100.1:{port} udp rcvbuf=8m; proxy_pass hosts; proxy_buffer_size 2k; }}
    }})";
  const std::string config =
      rig.save("nginx.conf", fmt::format(kConfig, fmt::arg("pid", rig.save("nginx.pid", "")),
                                         fmt::arg("servers", servers), fmt::arg("port", kServicePort)));
  rig.space().run("ip address add 198.51.100.1/32 dev lo");
  rig.start(
      {"prlimit", fmt::format("--nofile={}", kNginxFlows + 100), "nginx", "-e", "stderr", "-c", config});
  return measure_with_plain_udp(seed, kNginxFlows, true);
}

Score measure_conntrack(Rig& rig, uint64_t seed) {
  std::string hosts;
  for (uint32_t host = 0; host < kPeerHosts; ++host) {
    hosts +=
        fmt::format("{} : {} . {}, ", host, host_address(host).address.to_string(), host_address(host).port);
  }
  constexpr std::string_view kRules = R"(
    table ip balancer {{
      chain incoming {{
        type nat hook prerouting priority dstnat;
        ip daddr 198.51.100.1 meta l4proto udp dnat ip to jhash ip saddr . udp sport mod {} map {{ {} }}
      }}
    }})";
  rig.space().run(
      fmt::format("nft -f {}; sysctl -q net.ipv4.ip_forward=1 net.netfilter.nf_conntrack_udp_timeout=300",
                  rig.save("rules.nft", fmt::format(kRules, kPeerHosts, hosts) + "\n")));
  return measure_with_plain_udp(seed, kConntrackFlows, true);
}

}  // namespace ff::bench
