#include "host/target_watch.h"

#include "fabric/base/timing.h"

namespace ff {
namespace {

constexpr Duration kBetweenCalls = 400ms;
constexpr Duration kCallAnsweredWithin = 150ms;
constexpr Duration kTargetSilentFor = kOutageAllowed + 200ms;
constexpr uint32_t kFewestUnansweredCalls = 4;  // The agent itself may have been paused.
constexpr Duration kBetweenListsOfKept = 10s;
// The host's NAT may be about to lead a new flow's datagram to the port's next server.
constexpr uint32_t kStrandedForMs = 100;
constexpr auto kStrandedLifeMs = static_cast<uint32_t>(kLinger / 1ms);

bool is_in_use(uint32_t used_at_s) { return bpf::coarse_s() <= used_at_s + (kUdpIdle + kMargin) / 1s; }

}  // namespace

TargetWatch::TargetWatch(const Config& config, const BpfObject& programs)
    : port_targets_(programs.map<bpf::PortKey, bpf::PortTarget>("port_targets_map")),
      flow_targets_(programs.map<bpf::FlowKey, bpf::FlowTarget>("flow_targets_map")),
      questions_(programs.map<bpf::FlowKey, bpf::Question>("questions_map")),
      doubted_(programs.map<IpAddress, bool>("vanished_map")),
      stranded_(programs.map<bpf::FlowKey, bpf::Stranded>("stranded_map")),
      file_(config.agent.state_dir / "flow-targets") {}

std::vector<Flow> TargetWatch::look(const PortTargets& ports, const std::map<unsigned, Device>& devices) {
  const Time now = clock_now();
  list_servers(ports, now);
  if (servers_.empty()) return find_stranded();
  if (!calls_) calls_.emplace();
  calls_->read_answers(std::bind_front(&TargetWatch::on_answer, this));
  for (auto& [address, server] : servers_) {
    const bool is_urgent = server.unanswered > 0 && !server.has_vanished;
    if (now - server.asked_at < (is_urgent ? kCallAnsweredWithin : kBetweenCalls)) continue;
    if (is_urgent) judge(address, server);
    ask(address, server, devices, now);
  }
  if (std::exchange(has_new_loss_, false)) find_lost_connections();
  return find_stranded();
}

void TargetWatch::on_answer(const IpAddress& address, const HardwareAddress& hardware_address) {
  const auto found = servers_.find(address);
  if (found == servers_.end()) return;
  Server& server = found->second;
  const auto now = std::chrono::steady_clock::now();
  // With no silence between them, a second answer may be a proxy's.
  const bool is_replaced = server.hardware_address.value_or(hardware_address) != hardware_address &&
                           (server.is_doubted || now - server.answered_at > kTargetSilentFor);
  // A doubt then lasts until the next answer, by when the claims of the earlier container have ended.
  if (is_replaced) {
    const std::scoped_lock lock(mutex_);
    replaced_.push_back({address, server.answered_at});
    has_replaced_ = true;
  } else if (server.is_doubted || !server.hardware_address) {  // A predecessor may have doubted it.
    doubted_.erase(address);
  }
  server = {.device = server.device,
            .hardware_address = hardware_address,
            .asked_at = server.asked_at,
            .answered_at = now,
            .is_doubted = is_replaced && server.is_doubted};
}

std::vector<ReplacedTarget> TargetWatch::take_replaced() {
  if (!has_replaced_) return {};
  const std::scoped_lock lock(mutex_);
  has_replaced_ = false;
  return std::exchange(replaced_, {});
}

// A successor sees no change until it has taken over, and so writes nothing before that.
void TargetWatch::list_servers(const PortTargets& ports, Time now) {
  const uint64_t changes = ports.changes();
  const bool lists_kept = changes > std::max<uint64_t>(changes_seen_, 1) ||
                          (changes != 0 && !kept_.empty() && now - kept_listed_at_ > kBetweenListsOfKept);
  if (std::exchange(changes_seen_, changes) == changes && !lists_kept) return;
  absl::flat_hash_map<bpf::PortKey, bpf::Target> usual;
  for (const auto& [port, known] : port_targets_.all()) usual[port] = known.target;
  if (lists_kept) {
    kept_listed_at_ = now;
    list_kept(usual);
  }
  absl::flat_hash_map<IpAddress, Server> before = std::exchange(servers_, {});
  const auto add = [&](const bpf::Target& target) {
    if (target.origin == bpf::Origin::kNone || target.is_local) return;
    const auto known = before.extract(target.server.address);
    servers_.try_emplace(target.server.address, known.empty() ? Server{} : known.mapped());
  };
  for (const auto& [port, target] : usual) add(target);
  for (const KeptFlow& flow : kept_) add(flow.target);
  for (const auto& [address, server] : before) doubted_.erase(address);
}

void TargetWatch::list_kept(const absl::flat_hash_map<bpf::PortKey, bpf::Target>& usual) {
  std::vector<KeptFlow> kept;
  const auto add_if_other = [&](const bpf::FlowKey& flow, const bpf::Target& target, uint32_t used_at_s) {
    const auto port = usual.find({flow.end, flow.is_tcp});
    if (port != usual.end() && port->second != target && is_in_use(used_at_s)) kept.push_back({flow, target});
  };
  // The UDP flows that had begun at the host's own server have no other record.
  for (const auto& [peer, question] : questions_.all()) {
    if (peer.is_tcp == 0 && !question.is_translated && peer.end.address == IpAddress{})
      add_if_other({peer.client, question.asked}, {}, question.used_at_s);
  }
  for (const auto& [flow, known] : flow_targets_.all()) add_if_other(flow, known.target, known.used_at_s);
  if (!kept.empty() || !kept_.empty()) file_.replace(kept);
  kept_ = std::move(kept);
}

// One that has never answered may be unable to, so its silence counts only if Linux cannot find it either.
void TargetWatch::judge(const IpAddress& address, Server& server) {
  if (!server.hardware_address) {
    const Neighbour state = netlink_.find_neighbour(server.device, address);
    if (state != Neighbour::kSought && state != Neighbour::kFailed) return void(server.unanswered = 0);
  }
  if (!std::exchange(server.is_doubted, true)) doubted_.try_put(address, true);
  server.has_vanished = server.unanswered >= kFewestUnansweredCalls &&
                        server.asked_at - server.silent_since >= kTargetSilentFor;
  has_new_loss_ |= server.has_vanished;
}

// One whose route has gone with it is still asked on its last link. One behind a gateway cannot be asked.
void TargetWatch::ask(const IpAddress& address, Server& server, const std::map<unsigned, Device>& devices,
                      Time now) {
  server.asked_at = now;
  if (server.device == 0 || server.unanswered > 0) {
    const std::optional<FoundRoute> route = netlink_.find_route(address);
    const auto device = route && !route->taken.gateway ? devices.find(route->taken.device) : devices.end();
    if (device != devices.end() && device->second.has_arp && !device->second.is_loopback)
      server.device = device->first;
    if (server.device == 0) return;
  }
  if (const auto device = devices.find(server.device); device != devices.end()) {
    // A container that has come back may have another hardware address.
    calls_->call(address, server.unanswered == 0 ? server.hardware_address : std::nullopt, server.device,
                 device->second);
  }
  if (server.unanswered++ == 0) server.silent_since = now;
}

bool TargetWatch::has_vanished(const bpf::Target& target) const {
  const auto server = servers_.find(target.server.address);
  return server != servers_.end() && server->second.has_vanished;
}

void TargetWatch::find_lost_connections() {
  std::vector<Flow> lost;
  for (const auto& [flow, known] : flow_targets_.all()) {
    if (flow.is_tcp != 0 && is_in_use(known.used_at_s) && has_vanished(known.target))
      lost.push_back(flow_of(flow));
  }
  const std::scoped_lock lock(mutex_);
  lost_.insert(lost_.end(), lost.begin(), lost.end());
  has_lost_ = true;
}

std::vector<Flow> TargetWatch::take_lost_connections() {
  if (!has_lost_) return {};
  const std::scoped_lock lock(mutex_);
  has_lost_ = false;
  return std::exchange(lost_, {});
}

std::vector<Flow> TargetWatch::find_stranded() {
  const auto now_ms = static_cast<uint32_t>(bpf::coarse_ms());
  const absl::flat_hash_map<Flow, uint32_t> earlier = std::exchange(told_, {});
  std::vector<Flow> stranded;
  for (const auto& [key, times] : stranded_.entries(bpf::kMostDroppedFlows)) {
    const std::optional<bpf::FlowTarget> own = flow_targets_.find(key);
    const bpf::Target target =
        own ? own->target : port_targets_.find({key.end}).value_or(bpf::PortTarget{}).target;
    const auto age = [&](uint32_t at_ms) { return static_cast<int32_t>(now_ms - at_ms); };
    const bool is_displaced = own && own->is_displaced != 0;
    if (!(is_displaced || doubted_.find(target.server.address)) ||
        std::cmp_greater(age(times.last_at_ms), kStrandedLifeMs)) {
      stranded_.erase(key);
    } else if (is_displaced ||
               (has_vanished(target) && std::cmp_greater_equal(age(times.first_at_ms), kStrandedForMs))) {
      const Flow flow = flow_of(key);
      told_[flow] = times.last_at_ms;
      const auto told = earlier.find(flow);
      if (told == earlier.end() || told->second != times.last_at_ms) stranded.push_back(flow);
    }
  }
  return stranded;
}

}  // namespace ff
