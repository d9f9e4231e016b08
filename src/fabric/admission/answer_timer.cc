#include "fabric/admission/answer_timer.h"

namespace ff {
namespace {

constexpr Duration kLearnsOfOldFailuresWithin = 600ms;  // Of a forwarder's start.
// A deferred client has used up its spare second, and just when the machines are busy.
constexpr Duration kSlackWhenBusy = 100ms;
constexpr Duration kPatience = kSynAnsweredWithin - kSlackWhenBusy;

Duration farthest_round_trip(const Knowledge& node) {
  Duration farthest{};
  for (SiteId site = 0; site < node.settings.sites; ++site) {
    if (!node.peers.membership()->is_closed(site))
      farthest = std::max(farthest, node.peers.site(site).round_trip);
  }
  return farthest;
}

// An agent in another site if there is one, since a site's nodes may fail together.
const Peer* choose_backstop(const Knowledge& node, NodeId silent_host) {
  if (!node.settings.takes(Shortcut::kBackstop)) return nullptr;
  const Peer* silent = node.peers.find(silent_host);
  for (size_t step = 1; step <= node.settings.sites; ++step) {
    const auto site = static_cast<SiteId>((node.self.site + step) % node.settings.sites);
    const std::vector<HostRecord>& hosts = *node.peers.membership()->sites[site].hosts;
    if (hosts.empty() || (silent != nullptr && silent->info.site == site)) continue;
    const Peer* host = node.peers.find(hosts[static_cast<size_t>(node.self.id) % hosts.size()].node.id);
    if (node.peers.alive(*host)) return host;
  }
  return nullptr;
}

}  // namespace

bool AnswerTimer::follows_an_outage(Time received) const {
  return own_route_.last_resort() || !node_.peers.has_quorum() || follows(outages_.latest(), received);
}

void AnswerTimer::review_patience(Answer& answer, bool is_resend) const {
  if (answer.repeated) return;
  const bool patient = !is_resend && answer.received >= std::max(started_at_, defers_from_) &&
                       !follows_an_outage(answer.received);
  if (std::exchange(answer.patient, patient) != patient)
    answer.due = answer.received + (patient ? kPatience : kDeadline);
}

// If the router is taking players away, the refusal may have a longer way to go. In an even split the SYN may
// also have come a long way, as the repeat that a held-up site has asked for.
void AnswerTimer::hurry_if_diverted(Answer& answer) const {
  if (answer.patient) return;
  // The second SYN of a dead site's client has come a long way, and its refusal goes as far.
  if (may_follow_a_lost_syn(answer))
    answer.due = std::min(answer.due, answer.received + kDeadline - farthest_round_trip(node_) + 2 * kBeat);
  if (!own_route_.last_resort() && node_.peers.has_quorum()) return;
  const Duration detour = farthest_round_trip(node_) / (own_route_.last_resort() ? 2 : 1);
  answer.due = std::min(answer.due, answer.received + kDeadline - detour);
}

void AnswerTimer::leave_with_backstop(const Key& key, Answer& answer, NodeId silent_host) {
  const Peer* agent = choose_backstop(node_, silent_host);
  if (agent == nullptr || agent->info.id == answer.backstop) return;
  if (node_.load.behind() || !slow_allowance_.take(node_.now())) return;
  release(key, answer);
  answer.backstop = agent->info.id;
  send_owed(*agent, key, answer.isn, std::min(answer.due, answer.received + kPatience - kFailureKnownWithin));
}

void AnswerTimer::send_owed(const Peer& agent, const Key& key, uint32_t isn, Time due) {
  const Time leaves_agent = due - node_.peers.round_trip(agent) / 2;
  const auto within_ms = static_cast<uint16_t>(to_ms(std::max(leaves_agent - node_.now(), Duration{})));
  transport_.send(agent.info.id, msg::Owed{key.flow, isn, within_ms, false});
}

void AnswerTimer::release(const Key& key, Answer& answer) {
  if (const NodeId agent = std::exchange(answer.backstop, NodeId::kNone); agent != NodeId::kNone)
    transport_.send(agent, msg::Owed{key.flow, answer.isn, 0, true});
}

bool AnswerTimer::has_seen_all_syns() const {
  return node_.now() >= defers_from_ && node_.clocks.since_pause() >= kResendsFollowFor;
}

bool AnswerTimer::may_defer(const Answer& answer) const {
  return has_seen_all_syns() && !may_be_resend(answer) && node_.now() < answer.received + kClientRetriesAfter;
}

bool AnswerTimer::is_better_repeated(const Answer& answer) const {
  if (!node_.settings.takes(Shortcut::kLeftSyns)) return false;
  const Duration waited = node_.now() - answer.received;
  if (waited < 2 * node_.peers.roll_round_trip() + kBeat) return false;
  const Time came = node_.clocks.awake() - waited;
  const bool held_up =
      own_route_.last_resort() ? !node_.peers.isolated() : any_failure_ >= came - kSuspectAfter;
  // Chance may have taken the SYN before this one, or take the next, and a third comes too late.
  if (!held_up || answer.repeated || transport_.links_are_lossy()) return false;
  // The SYN before this one would have been sent before any of the failures.
  const bool is_first = first_failure_ - kFailureKnownWithin > came - kClientRetriesAfter ||
                        last_failure_ < came - kResendsFollowFor;
  return is_first && running_since_ < came - kResendsFollowFor && has_seen_all_syns() &&
         !node_.load.lately_behind();
}

void AnswerTimer::defer(const Key& key, const Answer& answer) {
  const Peer* agent = choose_backstop(node_, NodeId::kNone);
  if (agent == nullptr || !deferred_allowance_.take(node_.now())) return;
  deferred_with_ = agent->info.id;
  send_owed(*agent, key, answer.isn, answer.received + kPatience - kFailureKnownWithin);
}

void AnswerTimer::resume(Answer& answer) const {
  answer.backstop = deferred_with_;
  answer.due -= kSlackWhenBusy;
}

bool AnswerTimer::make_time_for(const Peer& host, const Key& key, Answer& answer) {
  const Duration round_trip = node_.peers.round_trip(host);
  if (node_.now() + round_trip < answer.due) return true;
  if (!node_.peers.alive(host) || may_be_resend(answer)) return false;
  answer.due = node_.now() + patience_for(round_trip);
  release(key, answer);
  return true;
}

// If not, only chance can have lost an earlier SYN, and a needless refusal is the far greater risk.
bool AnswerTimer::may_be_resend(const Answer& answer) const {
  return own_route_.last_resort() || may_follow_a_lost_syn(answer);
}

bool AnswerTimer::may_follow_a_lost_syn(const Answer& answer) const {
  return answer.repeated || follows(last_failure_, answer.received);
}

bool AnswerTimer::follows(Time failure, Time received) const {
  const Time since = node_.clocks.awake() - (node_.now() - received) - kResendsFollowFor;
  if (route_fetch_.begun() && running_since_ > since) return true;
  return failure > std::max(since, running_since_ + kLearnsOfOldFailuresWithin);
}

void AnswerTimer::tick() {
  outages_.tick();
  const Peers& peers = node_.peers;
  // If every monitor has failed, the view that says so comes over a second later.
  const bool loses_views = !std::exchange(lacks_views_, peers.has_lost_views()) && lacks_views_;
  if (std::exchange(failures_seen_, peers.failures()) == peers.failures() && !loses_views) return;
  any_failure_ = node_.clocks.awake();
  const Time before = last_failure_;
  if (loses_views) last_failure_ = any_failure_;
  for (SiteId site = 0; site < node_.settings.sites; ++site)
    last_failure_ = std::max(last_failure_, peers.site(site).troubled_since);
  for (const ForwarderRecord& other : *peers.membership()->sites[node_.self.site].forwarders)
    last_failure_ = std::max(last_failure_, peers.find(other.node.id)->troubled_since);
  if (last_failure_ - before > kResendsFollowFor + kClientRetriesAfter) first_failure_ = last_failure_;
}

}  // namespace ff
