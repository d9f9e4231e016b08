#include "host/host_servers.h"

#include "fabric/tables/hold_table.h"
#include "host/host_network.h"
#include "host/older_targets.h"
#include "packet/fragment.h"

namespace ff {
namespace {

constexpr Duration kBetweenMendings = 500ms;
constexpr Duration kBetweenTidyings = 1min;
// The host's NAT may be about to lead a new flow's datagram to the port's next server.
constexpr Duration kLedWithin = 100ms;

size_t estimate_udp_flows(std::span<const Hold> holds) {
  const size_t step = holds.size() / 512 + 1;
  size_t flows = 0;
  for (size_t at = 0; at < holds.size(); at += step)
    flows += holds[at].id != HoldId::kNone && !holds[at].flow.is_tcp() ? step : 0;
  return flows;
}

}  // namespace

using bpf::Origin;

HostServers::HostServers(const Config& config, BpfObject& programs, Inheritance& inheritance,
                         bpf::HostState& state)
    : state_dir_(config.agent.state_dir),
      settings_(config.settings),
      services_{config.settings.services},
      notes_(programs, inheritance, state),
      listeners_(state_dir_, state),
      redirected_(state_dir_, programs),
      watch_(state_dir_, programs),
      anycast_(addresses_of(services_.in_force)) {}

bool HostServers::is_settled(const Hold& hold) {
  return hold.flow.is_tcp() ? !hold.unconfirmed() : hold.attempt != Hold::Attempt::kSent;
}

void HostServers::load() {
  if (std::exchange(is_loaded_, true)) return;
  records_.load();
  match_tags_.load();
  listeners_.load();
  marks_.load();
  redirected_.load();
}

void HostServers::resume(const Config& config, std::span<Hold> holds) {
  load();
  // A reboot leaves the files, and a blank table.
  if (holds.empty()) {
    records_.erase_if([](const ServerRecord&) { return true; });
    marks_.forget_ended([](const Flow&) { return nullptr; });
    redirected_.forget_ended([](const Flow&) { return nullptr; });
  }
  listeners_.resume(holds);
  convert_older_targets(config, holds, records_);
  // The number of a record that the file has lost must not come to mean another server.
  for (const Hold& hold : holds) {
    if (hold.id != HoldId::kNone && hold.server_number > ServerRecord::kClaimedAsAsked)
      records_.keep_number(bpf::port_of(hold.flow), hold.server_number);
  }
  if (!holds.empty() && (forwards(true) || forwards(false))) bind_masqueraded(holds);
  records_.for_each([&](const ServerRecord& record) { notes_.add_port(record.port, record.target); });
  std::vector<FlowNotes::Led> flows;
  for (const Hold* hold : latest_udp_holds(holds, bpf::kFirstKnownFlows)) {
    if (const std::optional<bpf::Target> target = target_of(*hold)) flows.push_back(way_of(*hold, *target));
  }
  notes_.remind(flows);
}

void HostServers::set_services(MachineServices services) {
  services_ = std::move(services);
  index_claimed_sockets();
  const std::scoped_lock lock(mutex_);
  anycast_ = addresses_of(services_.both());
}

void HostServers::look(const std::map<unsigned, Device>& devices) {
  absl::flat_hash_set<IpAddress> addresses;
  for (const auto& [index, device] : devices)
    addresses.insert(device.addresses.begin(), device.addresses.end());
  const std::scoped_lock lock(mutex_);
  addresses.insert(anycast_.begin(), anycast_.end());
  own_addresses_.swap(addresses);
}

std::string HostServers::missing_module(bool serves_udp) {
  if (!sees_sockets_) sees_sockets_ = UdpListeners().are_shown();
  if (serves_udp && !sees_sockets_)
    return "the kernel lacks the module udp_diag, so a UDP server cannot be told from its successor";
  return sees_nat_ ? ""
                   : "the kernel lacks the module nf_conntrack_netlink, so a published port's players could "
                     "reach its last server; load it, and restart the agent";
}

bool HostServers::is_own(const IpAddress& address) const {
  const std::scoped_lock lock(mutex_);
  return own_addresses_.contains(address);
}

std::optional<ServerNumber> HostServers::choose(const Flow& flow, FindHold find_hold) {
  const std::optional<ServerRecord> record = server_for_newcomers(bpf::port_of(flow));
  if (!record || (!flow.is_tcp() && !record->is_away() && !sees_sockets_)) return std::nullopt;
  const ServerRecord* likely = record->is_named() ? &*record : records_.last_learnt(record->port);
  if (likely != nullptr && has_open_twin(flow, likely->target, find_hold)) return std::nullopt;
  // Both may remember the tuple's last connection for minutes.
  if (notes_.are_in_use()) notes_.forget(flow);
  if (likely != nullptr && !likely->is_named()) {
    tracked_.forget(flow);
    sees_nat_ = tracked_.is_able();
    if (!sees_nat_) return std::nullopt;
  }
  if (!flow.is_tcp() && !record->is_named()) show_nat_twins(flow, find_hold);
  return record->is_named() || record->claim != 0 ? number_of(*record) : kServerAsAsked;
}

std::optional<ServerNumber> HostServers::number_of(const ServerRecord& record) {
  if (!notes_.add_port(record.port, record.target)) return std::nullopt;
  const size_t before = records_.count(record.port);
  const std::optional<ServerNumber> number = records_.find_or_add(record);
  if (before >= kServerNumbers / 2 && records_.count(record.port) > before) note_changed({&record.port, 1});
  if (record.is_away() && watched_.insert(record.target.server.address).second) watch_.watch(watched_);
  return number;
}

bool HostServers::has_open_twin(const Flow& flow, const bpf::Target& target, FindHold find_hold) const {
  const std::optional<Flow> twin =
      flow.is_tcp() && target.origin != Origin::kNone ? notes_.find_twin(flow, target) : std::nullopt;
  if (!twin) return false;
  const Hold* hold = find_hold(*twin);
  if (hold != nullptr && (hold->open() || hold->connecting())) return true;
  notes_.forget_twin(flow, target);
  return false;
}

bool HostServers::takes_next_connection(const Hold& hold, FindHold find_hold) const {
  const std::optional<ServerRecord> next = server_for_newcomers(bpf::port_of(hold.flow));
  const std::optional<bpf::Target> own = target_of(hold);
  if (!next || !own || has_open_twin(hold.flow, *own, find_hold)) return false;
  if (next->is_named()) return next->target.server == own->server;
  return own->origin <= Origin::kLearnt && !(notes_.are_in_use() && notes_.displaced_for(hold.flow));
}

// Nothing if its server is not there.
std::optional<bpf::Target> HostServers::target_of(const Hold& hold) const {
  if (hold.has_lost_server()) return std::nullopt;
  if (hold.server_number == kServerAsAsked) return bpf::Target{};
  const ServerRecord* record = records_.find(bpf::port_of(hold.flow), hold.server_number);
  if (record == nullptr && hold.server_number == ServerRecord::kClaimedAsAsked) return bpf::Target{};
  // With that port lost, the server would take the flow for its client's other one.
  if (record != nullptr && record->has_seen_ports() && redirected_.seen_port(hold) == 0) return std::nullopt;
  return record != nullptr && is_there(*record) ? std::optional(record->target) : std::nullopt;
}

bool HostServers::prepare(Bytes packet, FindHold find_hold) {
  const Packet parsed = parse_packet(packet, Direction::kToServer);
  const Hold* hold = names_earlier_match(parsed) ? find_hold(parsed.flow) : nullptr;
  // A flow that its server has answered is that server's, whatever id the server has given it.
  if (hold == nullptr || is_settled(*hold)) return follow(parsed.flow, find_hold);
  unreached_.push_back(parsed.flow);
  return false;
}

bool HostServers::follow(const Flow& flow, FindHold find_hold) {
  if (flow.is_tcp() && !notes_.are_in_use()) return true;
  take_learnt(find_hold);
  Hold* hold = find_hold(flow);
  if (hold == nullptr) return !notes_.are_in_use();
  if (notes_.are_in_use() && is_settled(*hold) && target_of(*hold) == bpf::Target{} &&
      notes_.is_unsettled(flow)) {
    // The kernel cannot tell whose a masqueraded packet is once it has waited for ARP.
    if (const std::optional<TrackedFlow> tracked = tracked_.find(flow)) bind_if_masqueraded(*hold, *tracked);
  }
  const std::optional<bpf::Target> target =
      identify(*hold) == Identity::kSame ? target_of(*hold) : std::nullopt;
  if (!target) return false;
  if (!notes_.are_in_use()) return true;
  if (target->origin != Origin::kNone) return lead(*hold, *target);
  if (!flow.is_tcp() && first_target_of(*hold))
    return true;  // With no note, its next datagram comes here too.
  // Linux tells nobody in time if its NAT leads a datagram to an address that it cannot find.
  const ServerRecord* last =
      is_settled(*hold) || flow.is_tcp() ? nullptr : records_.last_learnt(bpf::port_of(flow));
  if (notes_.leave_as_asked(flow, is_settled(*hold), last != nullptr && !is_there(*last)) >= kLedWithin)
    unreached_.push_back(flow);
  return true;
}

bool HostServers::lead(const Hold& hold, const bpf::Target& target) {
  const Flow& flow = hold.flow;
  if (!notes_.lead(flow, target, redirected_.seen_port(hold), !flow.is_tcp() && is_settled(hold)))
    return false;
  note_witness(hold, target);
  if (target.is_redirect()) {
    if (is_settled(hold) && notes_.unmap_if_dropped(flow)) restore_nat(hold, target);
  } else if (target.device != 0 && flow.is_tcp() && !hold.connecting() && (hold.client_fin || !hold.open())) {
    tracked_.forget(flow);  // Netfilter does not see its end.
  } else if (target.origin == Origin::kLearnt && flow.is_tcp() && hold.open() && notes_.routes_by_marks()) {
    const std::optional<bpf::Question> question = notes_.find_question(flow, target);
    if (question && question->is_marked_if_tracked) {
      if (question->mark != 0 || marks_.find(hold) != nullptr)
        marks_.note(hold, {question->mark, question->exit});
    } else if (marks_.find(hold) != nullptr && (!question || question->mark == 0)) {
      notes_.remind(std::array{way_of(hold, target)});
    }
  }
  return true;
}

FlowNotes::Led HostServers::way_of(const Hold& hold, const bpf::Target& target) const {
  const FlowMark* kept = marks_.find(hold);
  if (kept == nullptr) return {.flow = hold.flow, .target = target, .seen_port = redirected_.seen_port(hold)};
  return {hold.flow, target, kept->mark, kept->exit};
}

void HostServers::recognise(Bytes reply, FindHold find_hold) {
  const Packet first = parse_packet(reply, Direction::kToClient);
  const Packet packet = datagram_begun_by(first, Direction::kToClient).value_or(first);
  if (packet.kind != PacketKind::kTcp && packet.kind != PacketKind::kUdp) return;
  const Flow& sent = packet.flow;
  const bool is_local = notes_.is_local(bpf::port_of(sent));
  const bpf::PortKey sender = bpf::server_key(sent.service, sent.is_tcp(), is_local);
  const auto remind_if_its_own = [&](const Flow& flow) {
    const Hold* hold = find_hold(flow);
    const std::optional<bpf::Target> target = hold != nullptr ? target_of(*hold) : std::nullopt;
    if (!target || redirected_.client_of(*hold) != sent.client ||
        sender != (target->origin != Origin::kNone ? server_of(*target, sent.is_tcp())
                                                   : bpf::server_key(flow.service, sent.is_tcp(), true)))
      return false;
    notes_.remind(std::array{way_of(*hold, *target)});
    return true;
  };
  for (const bpf::PortKey& port : records_.ports_of(sender)) {
    if (remind_if_its_own({sent.client, port.end, sent.protocol})) return;
  }
  for (const IpAddress& address : anycast_) {
    if (remind_if_its_own({sent.client, {address, sent.service.port}, sent.protocol})) return;
  }
  for (const Flow& flow : redirected_.seen_as(sent.client)) {
    if (remind_if_its_own(flow)) return;
  }
}

std::vector<Flow> HostServers::review(std::span<const Hold> holds, FindHold find_hold, Time now) {
  take_learnt(find_hold);
  const Time asked_since = watch_.asked_since();
  take_news();
  hear_witnesses(find_hold);
  tell_waiting(find_hold, asked_since);
  lead_back(find_hold, asked_since);
  if (now - mended_at_ >= kBetweenMendings) {
    mended_at_ = now;
    udp_flows_ = estimate_udp_flows(holds);
    records_.mend_file();
    marks_.mend_file();
    redirected_.mend_file();
  }
  notes_.grow_for(udp_flows_, holds.size(), now);
  if (now - tidied_at_ >= kBetweenTidyings && !records_.empty()) {
    tidied_at_ = now;
    marks_.forget_ended(find_hold);
    redirected_.forget_ended(find_hold);
    changed_ports_.set();
    has_changes_ = true;
  }
  if (std::exchange(has_changes_, false)) visit_changed(holds, find_hold);
  // Only now has no note of a container's players been left for its successor.
  if (const auto links = std::exchange(new_links_, std::nullopt)) notes_.set_links(*links);
  if (!gone_.empty()) watch_.forget_neighbours(std::exchange(gone_, {}));
  std::vector<Flow> lost;
  if (losses_.empty()) return lost;
  absl::erase_if(losses_, [&](const auto& one) {
    const auto& [flow, due] = one.second;
    if (now < due) return false;
    const Hold* hold = find_hold(flow);
    if (hold != nullptr && hold->id == one.first && (due == Time{} || !is_there(*hold))) lost.push_back(flow);
    return true;
  });
  return lost;
}

void HostServers::note_changed(std::span<const bpf::PortKey> ports) {
  for (const bpf::PortKey& port : ports) changed_ports_.set(port.end.port);
  has_changes_ |= !ports.empty();
}

// It also frees the records that no hold names. A published port's last one stays, to show that it is not
// there.
void HostServers::visit_changed(std::span<const Hold> holds, FindHold find_hold) {
  absl::flat_hash_map<bpf::PortKey, std::bitset<kServerNumbers>> used;
  for (const Hold& hold : holds) {
    if (hold.id == HoldId::kNone || !changed_ports_[hold.flow.service.port] || hold.has_lost_server())
      continue;
    if (!hold.flow.is_tcp()) review_claim_of(hold, find_hold);
    if (hold.server_number == kServerAsAsked) continue;
    const std::optional<bpf::Target> target = target_of(hold);
    if (!target) note_absence(hold);
    if (target && target->is_redirect()) redirected_.meet(hold, target->server);
    if (Hold* moved = moved_ports_.contains(bpf::port_of(hold.flow)) ? find_hold(hold.flow) : nullptr)
      on_moved(*moved);
    if (hold.flow.is_tcp() || !losses_.contains(hold.id))
      used[bpf::port_of(hold.flow)].set(hold.server_number);
  }
  records_.for_each([&](const ServerRecord& record) {
    if (&record == records_.last_learnt(record.port)) used[record.port].set(record.number);
  });
  const auto is_unused = [&](const ServerRecord& record) {
    return changed_ports_[record.port.end.port] && !used[record.port][record.number];
  };
  for (const bpf::PortKey& port : records_.erase_if(is_unused)) notes_.remove_port(port);
  changed_ports_.reset();
  moved_ports_.clear();
  has_first_targets_ = false;
  new_claimants_.clear();
  ended_claims_.clear();
  listeners_.end_batch();
  list_watched();
}

void HostServers::review_claim_of(const Hold& hold, FindHold find_hold) {
  if (!claimants_sockets_.empty()) give_to_claimant(hold, find_hold);
  if (has_first_targets_) await_first_target(hold);
  const bool has_ended = hold.server_number == kServerAsAsked && is_of_ended_claim({bpf::port_of(hold.flow)});
  if (has_ended || has_successor_at_target(hold)) losses_[hold.id] = {hold.flow, {}};
}

// Whoever listens at its new target is its server.
void HostServers::on_moved(Hold& hold) {
  notes_.forget(hold.flow);
  const ServerRecord* record = records_.find(bpf::port_of(hold.flow), hold.server_number);
  if (!hold.flow.is_tcp() && record != nullptr && record->is_named())
    hold.udp.socket = UdpHold::kUnknownSocket;
}

}  // namespace ff
