// The host's NAT may lead two ports to one local UDP server. If a client asks both from one port, NAT gives
// its second flow another, and the server knows that flow by it for good. NAT forgets, and does not know a
// wildcard socket's replies. So the programs in the kernel map that port too, and this keeps it.
#pragma once

#include <absl/container/inlined_vector.h>

#include "host/flow_file.h"
#include "io/bpf_object.h"

namespace ff {

class RedirectedFlows {
 public:
  RedirectedFlows(const std::filesystem::path& state_dir, const BpfObject& programs)
      : ports_(state_dir / "flow-ports"),
        in_kernel_(programs.map<bpf::FlowKey, uint32_t>("second_flows_map")) {}

  // seen_as() has these only once they have been met.
  void load() { ports_.load(); }
  void mend_file() { ports_.mend_file(); }
  void require_written() const { ports_.require_written(); }

  // 0 if its server sees the client's own.
  uint16_t seen_port(const Hold& hold) const {
    const uint32_t* port = ports_.find(hold);
    return port != nullptr ? static_cast<uint16_t>(*port) : 0;
  }
  Endpoint client_of(const Hold& hold) const { return bpf::as_seen(hold.flow.client, seen_port(hold)); }

  // The flows whose servers see this client. Some may have ended.
  std::span<const Flow> seen_as(const Endpoint& client) const {
    const auto found = flows_.find(client);
    return found != flows_.end() ? found->second : std::span<const Flow>{};
  }

  // NAT has just led it.
  void add(const Hold& hold, uint16_t port, const Endpoint& server) {
    if (port != seen_port(hold)) ports_.note(hold, port);
    if (port == 0 && !hold.flow.is_tcp()) in_kernel_.erase(bpf::key_of(hold.flow));
    meet(hold, server);
  }
  void meet(const Hold& hold, const Endpoint& server) {
    if (hold.flow.is_tcp()) return;
    if (seen_port(hold) != 0) in_kernel_.try_put(bpf::key_of(hold.flow), server.port);
    auto& flows = flows_[client_of(hold)];
    if (std::ranges::count(flows, hold.flow) == 0) flows.push_back(hold.flow);
  }

  void forget_ended(absl::FunctionRef<Hold*(const Flow&)> find_hold) {
    ports_.forget_ended(find_hold);
    for (const auto& [key, port] : in_kernel_.all()) {
      const Hold* hold = find_hold(flow_of(key));
      if (hold == nullptr || seen_port(*hold) == 0) in_kernel_.erase(key);
    }
    for (auto& [client, flows] : flows_) {
      const auto ended =
          std::ranges::remove_if(flows, [&](const Flow& flow) { return find_hold(flow) == nullptr; });
      flows.erase(ended.begin(), ended.end());
    }
    absl::erase_if(flows_, [](const auto& one) { return one.second.empty(); });
  }

 private:
  FlowFile<uint32_t> ports_;
  static_assert(sizeof(FlowFile<uint32_t>::Record) == 48);
  BpfMap<bpf::FlowKey, uint32_t> in_kernel_;
  absl::flat_hash_map<Endpoint, absl::InlinedVector<Flow, 1>> flows_;
};

}  // namespace ff
