#include "fabric/gate/gate_expiry.h"

#include "fabric/base/invariant.h"
#include "fabric/cluster/affinity.h"
#include "fabric/gate/unseen_handshakes.h"

namespace ff {
namespace {

constexpr Duration kSweepLap = 1s;
constexpr int64_t kScansPerSecond = 2'000'000;
constexpr size_t kShortestDatagram = 28;

constexpr Seconds kQuietAfterLeast{2};
constexpr Seconds kQuietAfterMost{20};
constexpr Seconds kHandshakeTakes{4};  // A server has sent its SYN-ACK three times by then.

// A packet, a lookup or a rebuild has come since its seal, and may have left a route or a vote behind.
bool is_stirred(const Hold& hold) {
  return hold.is_sealed() && hold.heard_at + kAfterLastPacket > hold.keep_until;
}

}  // namespace

GateExpiry::GateExpiry(const GateParts& parts, HostView& view)
    : node_(parts.node),
      ports_(parts.ports),
      table_(parts.table),
      lent_(parts.lent),
      homes_(parts.homes),
      tcp_(parts.tcp),
      ended_flows_(parts.ended_flows),
      backends_(parts.backends),
      view_(view),
      sweeper_(node_.settings.shards, kSweepLap, kScansPerSecond) {}

Time GateExpiry::tick() {
  residents_.notice_returns();
  residents_.note_newest(table_.header().last_hold_id);
  closed_ports_.tick(node_.now());
  idle_time_.tick(node_.now());
  removed_.follow_services(sweeper_.laps());
  // After an absence, packets are waiting that would have kept their holds.
  if (node_.now() - std::exchange(ticked_at_, node_.now()) > kSuspectAfter)
    sweep_from_ = node_.now() + kSweepLap;
  if (node_.now() < sweep_from_) return sweep_from_;
  const Time due =
      sweeper_.run(node_.now(), [this](ShardId stripe) { return node_.load.weigh(sweep(stripe)); });
  visit_due();
  return due;
}

// The records are swept in the order in which they lie, a stripe at a time.
size_t GateExpiry::sweep(size_t stripe) {
  if (stripe == 0) visit_due();  // Those of the last lap.
  const std::span<Hold> records = table_.records();
  const size_t first = records.size() * stripe / node_.settings.shards;
  const size_t end = records.size() * (stripe + 1) / node_.settings.shards;
  if (first == end) return 0;
  visit_at_.resize(records.size());
  has_timed_out_.resize(records.size());
  is_half_open_.resize(records.size());
  const Seconds now = to_seconds(node_.now());
  const bool visits_all =
      has_affinity(node_.settings) || lent_.is_moving() || removed_.is_new(sweeper_.laps());
  for (size_t record = first; record < end; ++record) {
    if (visits_all || visit_at_[record].is_due(now)) due_.push_back(&records[record]);
  }
  return end - first;
}

void GateExpiry::visit_due() {
  constexpr size_t kAhead = 16;
  const Seconds now = to_seconds(node_.now());
  for (size_t at = 0; at < due_.size(); ++at) {
    if (at + kAhead < due_.size()) prefetch_lines(due_[at + kAhead], 2);
    Hold& hold = *due_[at];
    if (hold.id == HoldId::kNone) continue;
    visit(hold, now);
    visit_at_[table_.record_of(hold)] = VisitTime(now + rest_of(hold, now));
    if (!hold.ended(now)) continue;
    table_.prefetch_place(node_.hasher.hash(hold.flow));
    ended_.push_back(&hold);
  }
  for (Hold* hold : ended_) {
    if (hold->id == HoldId::kNone) continue;
    const bool is_early = is_stirred(*hold) || hold->is_at_closed_port() || node_.rules.blocks(hold->flow);
    is_early ? let_go_early(*hold) : let_go(*hold);
  }
  due_.clear();
  ended_.clear();
}

// Whatever packets come meanwhile, nothing becomes due sooner: a TCP hold outlasts its last packet by more
// than the longest rest.
Seconds GateExpiry::rest_of(const Hold& hold, Seconds now) const {
  constexpr Seconds kLongest = VisitTime::kLongestRest;
  static_assert(kLongest < kAfterLastPacket);
  if (!hold.flow.is_tcp() || removed_.has(hold)) return {};
  if (hold.unconfirmed() && hold.connecting()) return {};
  // The kernel may take a connection only so far past its record.
  if (hold.open() && (hold.lagging || (hold.lent && hold.heard_at + Seconds{1} >= now))) return {};
  return std::clamp(hold.open() ? Keepalives::due_at(hold) : hold.ends_at(), now, now + kLongest) - now;
}

void GateExpiry::visit(Hold& hold, Seconds now) {
  const HoldGuard guard(lent_, hold);
  if (removed_.is_due(hold, sweeper_.laps(), now)) end_on_removed_address(hold);
  if (hold.open()) tcp_.keepalives.keep_alive(hold, now, view_.quorum_in_sight());
  tcp_.lost_resets.ask_if_lagging(hold);
  hold.flow.is_tcp() ? tell_if_half_open(hold, now) : sweep_udp(hold, now);
  if (residents_.is_due(hold)) homes_.announce_resident(hold);
  if (hold.ended(now)) lent_.take_back(hold);  // A last packet may just have kept it.
}

void GateExpiry::sweep_udp(Hold& hold, Seconds now) {
  ended_flows_.tell_if_owed(hold);
  tell_if_quiet(hold, now);
  count_unsent_error(hold, now);
  hold.renew_if_heard(now);
  // A restart renews the flows that are lent, which must not be all that have ever played.
  if (now > std::max(hold.heard_at, hold.udp.replied_at) + kAfterLastPacket) lent_.take_back(hold);
  ended_flows_.end_if_given_up(hold);
  idle_time_.count(hold, now);
  count_as_timed_out(hold, ended_flows_.has_timed_out(hold));
}

void GateExpiry::count_as_timed_out(const Hold& hold, bool is_so) {
  const size_t record = table_.record_of(hold);
  if (record >= has_timed_out_.size() || has_timed_out_[record] == is_so) return;
  has_timed_out_[record] = is_so;
  is_so ? ++timed_out_by_backend_[hold.backend] : --timed_out_by_backend_[hold.backend];
}

std::vector<size_t> GateExpiry::holds_by_backend() const {
  std::vector<size_t> holds(backends_.count());
  for (size_t backend = 0; backend < holds.size(); ++backend)
    holds[backend] = table_.sizes_by_backend()[backend] - timed_out_by_backend_[backend];
  return holds;
}

void GateExpiry::end_on_removed_address(Hold& hold) {
  if (hold.flow.is_tcp()) return tcp_.ends.reset_both_ends(hold, Counter::kResetGone);
  if (!removed_.are_applied()) return node_.notifier.reset(hold.flow, 0, Proof::kGone, node_.self.id);
  // A removed port's packets still come by the routes that the forwarders have.
  lent_.take_back(hold);
  hold.lose_server();
}

// The homes may have been told by an earlier agent.
void GateExpiry::on_confirmed(const Hold& hold) {
  if (hold.flow.is_tcp() && to_seconds(node_.now()) >= hold.last_syn_at() + kHandshakeTakes)
    homes_.announce_half_open(hold, false);
}

void GateExpiry::tell_if_half_open(const Hold& hold, Seconds now) {
  const bool is_so = hold.unconfirmed() && hold.connecting() && now >= hold.last_syn_at() + kHandshakeTakes;
  const size_t record = table_.record_of(hold);
  // An earlier agent's kernel may have opened it, and then one lost probe must not let it lapse.
  const bool is_in_doubt = hold.lagging && now < hold.last_syn_at() + 3 * kHandshakeTakes;
  if (unseen_handshakes::is_in_doubt(hold) &&
      ((is_in_doubt && hold.one_isn) || unseen_handshakes::is_overdue(hold, now)) &&
      half_open_notices_.take(node_.now()))
    tcp_.ends.prompt_server(hold);
  if (is_so && (!is_half_open_[record] || is_in_doubt)) {
    if (!half_open_notices_.take(node_.now())) return;
    // A server that keeps only a SYN cookie never asks again for an ACK that was lost.
    if (hold.isns().known) tcp_.ends.probe_client(hold, Counter::kProbeHalfOpen);
  }
  if (is_so != is_half_open_[record]) homes_.announce_half_open(hold, is_so);
  is_half_open_[record] = is_so && !hold.ended(now);
}

// A UDP flow that has been quiet for longer than it was active has most likely ended, and must not hold up
// the others' resets if this host dies.
void GateExpiry::tell_if_quiet(Hold& hold, Seconds now) {
  if (hold.udp.first_heard_at == Seconds{}) hold.udp.first_heard_at = hold.heard_at;
  const Seconds last_at = std::max(hold.heard_at, hold.udp.replied_at);  // Its client may only listen.
  const Seconds active_for = last_at - hold.udp.first_heard_at;
  const bool quiet = now > last_at + std::clamp(active_for, kQuietAfterLeast, kQuietAfterMost);
  if (quiet == hold.udp_flags.is_quiet) return;
  hold.udp_flags.is_quiet = quiet;
  if (!quiet) return homes_.announce(hold);
  homes_.announce_quiet_soon(hold);
}

// Linux sends an address only one error a second, however many flows it has.
void GateExpiry::count_unsent_error(Hold& hold, Seconds now) {
  if (now > hold.heard_at + kBetweenErrors || !closed_ports_.has(hold.flow.service) ||
      !ports_.take_no_socket(hold.flow))
    return;
  lent_.take_back(hold);
  if (!hold.on_no_socket(now)) return;
  node_.notifier.note_ended(hold.flow, Counter::kEndedClosedPort);
  std::array<uint8_t, kMaxHeaderBytes> buffer;
  const Bytes error = build_unreachable(buffer, hold.flow, Direction::kToClient, Unreachable::kPort);
  AnswerBudget& budget = node_.notifier.budget();
  budget.earn(hold.flow, kShortestDatagram);  // The kernel does not say how long it was.
  const bool may_be_first = hold.udp.errors == 2;
  if (budget.spend(hold.flow, error.size(), may_be_first ? AnswerBudget::kNews : AnswerBudget::kExtra,
                   node_.now()))
    node_.ports.send_to_player(hold.flow.client.address, error);
}

void GateExpiry::on_closed_port(const Flow& flow, Hold* hold) {
  closed_ports_.on_error(flow.service, node_.now());
  if (hold == nullptr) return;
  // Such an error ends a TCP connection only in its handshake.
  if (!flow.is_tcp() || (!hold->open() && hold->attempt == Hold::Attempt::kSent))
    node_.notifier.note_ended(flow, Counter::kEndedClosedPort);
  end_if_over(*hold);
}

// At once after an error, since the client's next datagram may be heard.
void GateExpiry::end_if_over(Hold& hold) {
  const Seconds now = to_seconds(node_.now());
  if (!hold.flow.is_tcp()) idle_time_.count(hold, now);
  ended_flows_.end_if_given_up(hold);
  if (hold.ended(now)) let_go_early(hold);
}

void GateExpiry::erase(const Key& key, Hold& hold) {
  invariant(hold.id != HoldId::kNone, "a hold is released once");
  lent_.take_back(hold);
  visit_at_.resize(table_.records().size());
  visit_at_[table_.record_of(hold)] = {};
  count_as_timed_out(hold, false);
  if (!hold.flow.is_tcp()) idle_time_.forget(hold);
  table_.erase(key, hold);
}

void GateExpiry::let_go(Hold& hold) {
  const Key key = node_.hasher.key(hold.flow);
  invariant(hold.flow.is_tcp() || hold.ended(to_seconds(node_.now())), "rule 5: no UDP hold is cut short");
  const bool has_votes = !hold.is_sealed() || is_stirred(hold);
  erase(key, hold);
  if (has_votes) homes_.release(key);
}

void GateExpiry::let_go_early(Hold& hold) {
  closed_[static_cast<uint32_t>(hold.id)] = hold.id;
  let_go(hold);
}

// Rule 5: while a copy of the SYN may still come, a blank hold keeps the tuple at its server. It disowns the
// client's other packets, so a client that has missed its RST gets another.
void GateExpiry::abort(Hold& hold) {
  tcp_.ends.reset_server(*lent_.refreshed(&hold));
  const Seconds last_copy_by = std::max(hold.attempt_until, kAfterLastSyn) - kAfterLastSyn + kAfterLastPacket;
  if (to_seconds(node_.now()) >= last_copy_by) return let_go_early(hold);
  const Hold ended = hold;
  const Key key = node_.hasher.key(hold.flow);
  closed_[static_cast<uint32_t>(hold.id)] = hold.id;
  erase(key, hold);
  table_.add(key, ended.backend, last_copy_by, ended.server_number);
}

// A UDP flow keeps its hold as at a closed port, or a client that goes on sending would reach another server.
void GateExpiry::end_dropped(bool host_is_in_order) {
  const auto end = [this](Hold& hold) { abort(hold); };
  for (const Flow& flow : ports_.take_unreached_flows()) {
    Hold* hold = host_is_in_order ? table_.find(node_.hasher.key(flow)) : nullptr;
    if (hold == nullptr) continue;
    if (flow.is_tcp()) {
      tcp_.deaf_servers.on_dropped(*hold, end);
      continue;
    }
    node_.notifier.refuse(flow, 0, Counter::kRefusedUnanswered);
    lent_.take_back(*hold);
    hold->on_no_socket(to_seconds(node_.now()));
    end_if_over(*hold);
  }
  tcp_.deaf_servers.tick(host_is_in_order && !ports_.loses_packets_unseen(), end);
}

void GateExpiry::end_vanished(const Flow& flow) {
  Hold* hold = lent_.refreshed(table_.find(node_.hasher.key(flow)));
  if (hold == nullptr || !hold->open() || hold->connecting()) return;
  node_.notifier.reset_unheard(flow, hold->server_next);
  // After a restart that number may be stale. A client that ignores it answers a probe, and is reset then.
  if (hold->lagging) tcp_.ends.probe_client(*hold);
  abort(*hold);
}

// An ICMP error names only the tuple. This host may have been retired just after it was last in touch, and
// the homes give its tuples away some time after that.
bool GateExpiry::may_be_given_away(const Flow& flow) const {
  const std::optional<Duration> timeout = udp_timeout_of(node_.settings.services, flow);
  const Time in_touch_at = table_.header().fenced_at - kFenceAfter;
  return node_.now() - in_touch_at >= std::min(timeout.value_or(kSpan), kSpan) + kLinger;
}

void GateExpiry::abort_all() {
  lent_.tick(Time{});
  for (Hold& hold : table_.records()) {
    if (hold.id != HoldId::kNone) lent_.take_back(hold);
    if (hold.id == HoldId::kNone || (hold.flow.is_tcp() ? !hold.open() : may_be_given_away(hold.flow)))
      continue;
    node_.notifier.reset(hold.flow, hold.server_next, Proof::kRetired, node_.self.id);
    if (hold.flow.is_tcp()) tcp_.ends.reset_server(hold);
  }
}

}  // namespace ff
