#include "host/unreached_flows.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "fabric/base/timing.h"

extern "C" const uint8_t ff_bpf_drops[], ff_bpf_drops_end[];

namespace ff {
namespace {

// A firewall that limits a rate drops a few datagrams of a flow that goes on.
constexpr uint32_t kFewestLost = 4;
constexpr Duration kForgottenAfter = 20s;

uint32_t milliseconds_now() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC, &now);
  return static_cast<uint32_t>(now.tv_sec * 1000 + now.tv_nsec / 1'000'000);
}

Duration span(uint32_t from_ms, uint32_t to_ms) { return 1ms * static_cast<int32_t>(to_ms - from_ms); }

// The last packet may be on its way to a socket just now.
bool is_lost(const Flow& flow, const bpf::Drops& drops, uint32_t now_ms) {
  if (drops.has_later_packet) return false;
  if (drops.began_flow) return span(drops.first_at_ms, now_ms) > kClientRetriesWithin;
  return (flow.is_tcp() || drops.count > kFewestLost) &&
         span(drops.first_at_ms, drops.last_at_ms) > kOutageAllowed;
}

bpf::DropReasons reasons_among(std::map<std::string, uint32_t> known) {
  const bpf::DropReasons reasons{known["SKB_DROP_REASON_NETFILTER_DROP"],
                                 known["SKB_DROP_REASON_IP_RPFILTER"], known["SKB_DROP_REASON_NO_SOCKET"]};
  if (reasons.firewall != 0 && reasons.reverse_path != 0 && reasons.no_socket != 0) return reasons;
  spdlog::info("drops are told apart by the kernel's symbols, since their reasons take Linux 5.18 with BTF");
  return {};
}

}  // namespace

UnreachedFlows::UnreachedFlows(const BpfObject& programs)
    : dropped_(programs.map<bpf::FlowKey, bpf::Drops>("dropped_map")),
      no_socket_(programs.map<bpf::FlowKey, bool>("no_socket_map")) {
  for (const char* name : {"dropped_map", "no_socket_map", "first_questions_map", "more_questions_map",
                           "count_questions_map", "watched_map"})
    programs.pass_on(name, shared_maps_);
}

void UnreachedFlows::trace(const std::map<unsigned, Device>& devices) {
  // So looks an `ifb` device. Other hosts are spared a program for each packet that they send.
  const auto may_shape = [](const auto& one) {
    return one.second.is_up && !one.second.has_arp && one.second.addresses.empty();
  };
  try {
    if (++looks_ == 2) trace_drops();  // A starting agent's players wait for the first.
    if (!traces_.empty() && std::ranges::any_of(devices, may_shape) && !std::exchange(traces_queues_, true))
      trace_queues();
  } catch (const std::runtime_error& error) {
    spdlog::warn("UDP players may not be told if this host's firewall drops them: {}", error.what());
  }
}

void UnreachedFlows::trace_drops() {
  const BpfObject& programs =
      tracers_.emplace(Bytes{ff_bpf_drops, ff_bpf_drops_end}, std::map<std::string, size_t>{}, shared_maps_);
  std::map<std::string, uint32_t> known = read_kernel_enum("skb_drop_reason");
  programs.map<uint32_t, bpf::DropReasons>("reasons_map").put(0, reasons_among(known));
  programs.map<uint32_t, uint32_t>("too_big_map").put(0, known["SKB_DROP_REASON_PKT_TOO_BIG"]);
  traces_.push_back(attach_tracepoint("napi_poll", programs.program("received")));
  traces_.push_back(attach_tracepoint("kfree_skb", programs.program("dropping")));
}

// In this order, so that no note outlasts its packet if one fails.
void UnreachedFlows::trace_queues() {
  traces_.push_back(attach_tracepoint("netif_receive_skb_exit", tracers_->program("received")));
  traces_.push_back(attach_tracepoint("net_dev_queue", tracers_->program("queueing")));
  traces_.push_back(attach_tracepoint("netif_receive_skb", tracers_->program("resuming")));
}

void UnreachedFlows::look(const std::map<unsigned, Device>& devices) {
  trace(devices);
  std::vector<Flow> found;
  const uint32_t now = milliseconds_now();
  absl::flat_hash_map<Flow, uint32_t> told;
  for (const auto& [watched, drops] : dropped_.entries(bpf::kMostDroppedFlows)) {
    const Flow flow{watched.client, watched.end, watched.is_tcp != 0 ? Protocol::kTcp : Protocol::kUdp};
    if (span(drops.last_at_ms, now) > kForgottenAfter) {
      dropped_.erase(watched);
    } else if (is_lost(flow, drops, now)) {
      told[flow] = drops.last_at_ms;
      const auto earlier = told_.find(flow);
      if (earlier == told_.end() || earlier->second != drops.last_at_ms) found.push_back(flow);
    }
  }
  told_ = std::move(told);
  const std::scoped_lock lock(mutex_);
  found_ = std::move(found);
  has_found_ = !found_.empty();
}

std::vector<Flow> UnreachedFlows::take() {
  if (!has_found_) return {};
  const std::scoped_lock lock(mutex_);
  has_found_ = false;
  return std::exchange(found_, {});
}

bool UnreachedFlows::take_no_socket(const Flow& flow) const {
  const bpf::FlowKey watched{flow.client, flow.service};
  if (!no_socket_.find(watched)) return false;
  no_socket_.erase(watched);
  return true;
}

}  // namespace ff
