#include "host/older_targets.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>

#include "control/claim_file.h"

namespace ff {
namespace {

constexpr const char* kPortsFile = "port-targets";
constexpr const char* kFlowsFile = "flow-targets";

template <typename Key>
struct OlderTarget {
  Key key;
  bpf::Target target;
};

// A quiet connection that is older than its port's target may be in neither file.
bool has_own_socket(const Descriptor& diagnosis, const Flow& flow) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } question{{sizeof(question), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST},
             {.sdiag_family = static_cast<uint8_t>(flow.is_v4() ? AF_INET : AF_INET6),
              .sdiag_protocol = IPPROTO_TCP,
              .id = {.idiag_sport = htons(flow.service.port),
                     .idiag_dport = htons(flow.client.port),
                     .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  const size_t size = flow.is_v4() ? 4 : 16;
  std::memcpy(question.body.id.idiag_src, Bytes(flow.service.address.bytes).last(size).data(), size);
  std::memcpy(question.body.id.idiag_dst, Bytes(flow.client.address.bytes).last(size).data(), size);
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } answer{};
  return send(diagnosis.get(), &question, sizeof(question), 0) > 0 &&
         recv(diagnosis.get(), &answer, sizeof(answer), MSG_DONTWAIT) > 0 &&
         answer.header.nlmsg_type == SOCK_DIAG_BY_FAMILY && answer.body.id.idiag_dport != 0;
}

// A UDP flow with no target follows its port's claim once the host has no socket for it, as it may have done
// by now.
void tie_to_claim(ServerRecord& record, const bpf::Target& of_port) {
  if (record.target.origin == bpf::Origin::kNone) record.target = {};
  const bpf::Target& last = record.target == bpf::Target{} ? of_port : record.target;
  if (record.port.is_tcp == 0 && last.origin == bpf::Origin::kClaim) record.claim = HeldClaim::kUnknownServer;
}

}  // namespace

void convert_older_targets(const Config& config, std::span<Hold> holds, ServerRecords& records) {
  const std::filesystem::path& folder = config.agent.state_dir;
  absl::flat_hash_map<bpf::PortKey, bpf::Target> of_ports;
  for (const auto& [port, target] : RecordFile<OlderTarget<bpf::PortKey>>(folder / kPortsFile).read())
    of_ports[port] = target;
  if (of_ports.empty()) return;
  absl::flat_hash_map<Flow, bpf::Target> of_flows;
  for (const auto& [flow, target] : RecordFile<OlderTarget<bpf::FlowKey>>(folder / kFlowsFile).read())
    of_flows[flow_of(flow)] = target;

  const Descriptor diagnosis(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  for (Hold& hold : holds) {
    if (hold.id == HoldId::kNone || hold.server_number != kServerAsAsked) continue;
    const Flow& flow = hold.flow;
    const auto usual = of_ports.find(bpf::port_of(flow));
    if (usual == of_ports.end()) continue;
    ServerRecord record{usual->first, usual->second};
    if (const auto kept = of_flows.find(flow); kept != of_flows.end()) {
      const bool follows = !flow.is_tcp() && record.is_named() && kept->second.origin == record.target.origin;
      if (!follows) record.target = kept->second;
    } else if (flow.is_tcp() && has_own_socket(diagnosis, flow)) {
      continue;
    }
    tie_to_claim(record, usual->second);
    if (record.target.origin == bpf::Origin::kNone && record.claim == 0) continue;
    if (record.target.origin == bpf::Origin::kSetting)
      record.service = find_service(config.settings.services, flow).value_or(0);
    hold.name_server(records.find_or_add(record).value_or(kServerAsAsked));
  }
}

void remove_older_targets(const std::filesystem::path& state_dir) {
  for (const char* name : {kPortsFile, kFlowsFile}) {
    // A frozen file system would hold up even the removal of nothing.
    if (std::error_code ignored; exists(state_dir / name, ignored)) remove(state_dir / name, ignored);
  }
}

}  // namespace ff
