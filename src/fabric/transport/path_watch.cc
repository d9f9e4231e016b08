#include "fabric/transport/path_watch.h"

#include "fabric/transport/transport.h"

namespace ff {
namespace {

constexpr Duration kExaminationLasts = 2s;
constexpr Duration kSparedFor = 2s;                    // Most of a congested peer's words may be lost.
constexpr Duration kBetweenQuestionsToRelays = 250ms;  // Once they have all answered.
constexpr uint8_t kMostUnansweredByARelay = 16;
constexpr Duration kRelayKnowsWithin = 2s;
constexpr Duration kLongestTurnOfARelay = 8s;
constexpr uint32_t kTurnOfASoundRelay = 3;  // It outlasts a fault of 400 ms.

}  // namespace

void PathWatch::on_header(Peer& from, const Header& header) {
  const uint64_t skipped = from.intake.note(header.channel, header.sequence);
  if (skipped > 0) {
    watch(from);
    congestion_.note_loss(clocks_.awake());
  }
  if (skipped > (from.info.site == self_.site ? 0 : 1)) may_have_overflowed_at_ = clocks_.awake();
  if (from.info.site != self_.site) {
    intake_.note_far(skipped, clocks_.now());
    copies_.note_gap(skipped, clocks_.now());
  } else if (header.channel == Channel::kLiveness) {
    intake_.note(from.info.id, skipped, clocks_.now());
  }
  if (header.pong != 0) from.path.on_pong(header.pong);
  if (header.ping == 0) return;
  // A heartbeat's pong rides on the next one back.
  from.path.on_ping(header.ping, header.channel != Channel::kLiveness, clocks_.awake());
  if (from.path.pong_urgent()) watch(from);
  if (is_behind() && header.channel == Channel::kTunnel && unasked_reports_.take(clocks_.now()))
    report(from, msg::Ask::kNothing, 0, false);
}

bool PathWatch::take(Peer& from, Bytes body, size_t datagram_bytes) {
  if (!msg::checks_a_path(body)) return false;
  msg::read_all(body, [&]<typename Message>([[maybe_unused]] const Message& message) {
    if constexpr (std::is_same_v<Message, msg::Probe>) on(from, message, datagram_bytes);
    if constexpr (std::is_same_v<Message, msg::Arrivals>) on_arrivals(from, message);
    if constexpr (std::is_same_v<Message, msg::Way>) on(from, message);
  });
  return true;
}

void PathWatch::on(Peer& from, const msg::Probe& probe, size_t bytes) {
  if (probe.asks != msg::Ask::kNothing) report(from, probe.asks, bytes, probe.asks == msg::Ask::kIfReached);
}

// If little comes from the peer, we may not know which of our own paths work.
void PathWatch::report(Peer& to, msg::Ask answers, size_t bytes, bool goes_round) {
  if (is_overloaded()) to.intake.discard_the_latest();
  const msg::Arrivals report{to_wire(clocks_.now()), to.intake.total(), answers, static_cast<uint32_t>(bytes),
                             has_full_queues()};
  transport_.send_report(to, report, goes_round && !is_spared(to) && further_questions_.take(clocks_.now()));
}

void PathWatch::on_arrivals(Peer& from, const msg::Arrivals& report) {
  if (report.answers == msg::Ask::kIfReached) from.path.note_reached(clocks_.awake());
  if (report.is_overloaded) {
    from.path.excuse_silence(clocks_.awake());
    from.spared_until = clocks_.awake() + kSparedFor;
  }
  if (is_spared(from)) from.losses.adjourn();
  const bool was_narrow = from.sizes.is_narrow();
  if (report.answers == msg::Ask::kForSize) from.sizes.on_answer(report.question_bytes);
  const bool is_for_size = was_narrow || from.sizes.is_narrow();
  if (from.losses.on_report(report, clocks_.awake(), is_for_size) && !is_for_size) on_loss(from);
}

void PathWatch::on_loss(Peer& to) {
  congestion_.note_loss(clocks_.awake());
  if (is_spared(to) || (paths_.bypass(to) != nullptr && !is_examined(to))) return;
  to.sizes.note_loss();
  begin_trial(to, trials_after_a_loss_);
  watch(to);
}

bool PathWatch::is_examined(const Peer& to) const {
  return clocks_.awake() - to.examined_at < kExaminationLasts;
}

bool PathWatch::is_in_use(const Peer& to) const {
  return to.detours.is_wanted(clocks_.awake()) && paths_.bypass(to) == nullptr;
}

// An older proof may be from before the trouble that the examiner has seen elsewhere.
void PathWatch::examine(Peer& to) {
  to.sizes.note_sent(settings_.max_datagram);
  if (!is_examined(to)) {
    to.losses.forget_proof();
    to.sizes.forget_proof();
  }
  to.examined_at = clocks_.awake();
  if (paths_.loss(to) != msg::kLossUnknown) return;
  if (to.losses.loss() == msg::kLossUnknown) begin_trial(to, trials_in_doubt_);
  if (to.sizes.proven() < settings_.max_datagram) check_every_size(to);
}

void PathWatch::check_every_size(Peer& to) {
  to.sizes.note_sent(settings_.max_datagram);
  to.sizes.note_loss();
  watch(to);
}

void PathWatch::begin_trial(Peer& to, TokenBucket& budget) {
  // The queue may still be nearly full.
  if (congestion_.was_recent(clocks_.awake()) && !on_trial_.empty()) return;
  if (!to.losses.may_begin_trial(clocks_.awake()) || to.sizes.is_narrow() || is_overloaded() ||
      is_spared(to) || !budget.take(clocks_.now()))
    return;
  to.losses.begin_trial(clocks_.awake());
  if (std::ranges::count(on_trial_, to.info.id) == 0) on_trial_.push_back(to.info.id);
}

void PathWatch::probe(Peer& to, msg::Ask ask, size_t bytes) {
  transport_.send_alone(to, msg::Probe{ask}, bytes);
}

void PathWatch::send_probes() {
  const Time now = clocks_.awake();
  std::erase_if(on_trial_, [&](NodeId id) {
    Peer* to = peers_.find(id);
    if (to != nullptr && is_spared(*to)) to->losses.adjourn();
    if (to == nullptr || !to->losses.is_on_trial(now)) return true;
    for (size_t left = to->losses.take_probes(now); left > 0; --left) probe(*to, msg::Ask::kNothing);
    if (to->losses.take_turn_to_ask(now)) probe(*to, msg::Ask::kForTally);
    return false;
  });
}

void PathWatch::watch(Peer& peer) {
  if (std::exchange(peer.path.watched, true)) return;
  if (watched_.empty()) check_at_ = clocks_.now() + PathCheck::kPongWaits;
  watched_.push_back(peer.info.id);
}

// Their pings may wait behind packets for seconds, or find no room. Meanwhile they would take the path for
// broken, and send us the packets that our kernel could carry.
void PathWatch::tell_of_overload() {
  // The network's queues are shorter than our own, and these words pass through them.
  const Duration within = is_behind() ? kAnswerDue : kSuspectAfter;
  std::vector<Peer*> senders;
  peers_.each([&](Peer& peer) {
    if (peer.path.was_pinged_within(within, clocks_.awake())) senders.push_back(&peer);
  });
  std::ranges::sort(senders, {}, [](const Peer* peer) { return peer->info.id; });  // A seed must replay.
  for (Peer* peer : senders) {
    if (words_of_overload_.take(clocks_.now())) report(*peer, msg::Ask::kNothing, 0, false);
  }
}

Time PathWatch::tick() {
  if (has_full_queues() && overload_timer_.due(clocks_.now())) tell_of_overload();
  if (clocks_.now() >= check_at_ && !watched_.empty()) {
    // To check one peer may put others on the list.
    for (const NodeId id : std::exchange(watched_, {})) {
      Peer* peer = peers_.find(id);
      if (peer == nullptr) continue;
      peer->path.watched = false;
      for (const auto check : {&PathWatch::check_intake, &PathWatch::check_pongs, &PathWatch::check_size,
                               &PathWatch::check_doubt}) {
        if ((this->*check)(*peer)) watch(*peer);
      }
    }
    if (!watched_.empty()) std::ranges::rotate(watched_, watched_.begin() + 1);  // Each has its turn first.
  }
  send_probes();
  if (!on_trial_.empty()) return clocks_.now() + LossCheck::kBetweenProbes;
  return watched_.empty() ? Time::max() : check_at_;
}

bool PathWatch::check_intake(Peer& from) {
  if (!from.intake.has_open_gaps()) return false;
  if (is_overloaded()) from.intake.discard_the_latest();
  const bool misses_most = from.intake.misses_most();
  if (from.intake.age() > 0) {
    if (from.info.site != self_.site) copies_.note_loss(clocks_.now());
    if (unasked_reports_.take(clocks_.now())) report(from, msg::Ask::kNothing, 0, misses_most);
  }
  return from.intake.has_open_gaps();
}

// Sends the pongs and the repeated pings that no datagram has taken along.
bool PathWatch::check_pongs(Peer& to) {
  const Time now = clocks_.awake();
  PathCheck& path = to.path;
  // Liveness has an explanation for the silence.
  if (!peers_.alive(to) || paths_.bypass(to) != nullptr || peers_.site(to.info.site).view.comes_round)
    path.forget_pings();
  // The pongs may be in our own queues. Congestion lets one through now and then, unless the path is broken
  // too.
  if (is_behind() || (is_congested() && path.silence(now) < kDeadAfter)) path.excuse_silence(now);
  const bool can_wait = is_spared(to);
  const bool repeats = path.should_repeat(can_wait ? now - kBypassedWithin : now, peers_.round_trip(to)) &&
                       repeated_pings_.take(clocks_.now());
  if (repeats || path.pong_urgent()) transport_.transmit_empty(to, repeats);
  if (!can_wait && path.take_turn_to_ask(now) && !clocks_.starved() && peers_.hears_anybody() &&
      (path.was_just_reached(now) ? further_questions_ : first_questions_).take(clocks_.now()))
    probe(to, msg::Ask::kIfReached);
  return path.awaits_pong();
}

bool PathWatch::check_size(Peer& to) {
  const Time now = clocks_.awake();
  SizeCheck& sizes = to.sizes;
  if (!sizes.is_open() && !sizes.is_wanted()) return false;
  const bool lacks_room = is_spared(to) || congestion_.was_recent(now);
  // A narrow path outlasts its peer's restart. Its unanswered questions end it in a few seconds.
  if (((!peers_.alive(to) || lacks_room) && !sizes.is_narrow()) ||
      (paths_.bypass(to) != nullptr && !is_examined(to))) {
    sizes.close();
    return false;
  }
  const Duration round_trip = peers_.round_trip(to);
  // While the path loses pings too, or is overloaded, the answer would say nothing of sizes.
  const bool is_silent = to.path.broken(now, round_trip);
  if (sizes.is_due(now) && first_size_checks_.take(clocks_.now())) {
    sizes.begin(now);
    probe(to, msg::Ask::kForSize, sizes.size());
  } else if (!is_silent && sizes.should_repeat(now, round_trip) && further_size_checks_.take(clocks_.now())) {
    // The short one goes first, so that on a sound path the long one's answer has the last word.
    probe(to, msg::Ask::kForSize);
    probe(to, msg::Ask::kForSize, sizes.size());
    sizes.note_repeated(now);
  }
  return true;
}

bool PathWatch::check_doubt(Peer& to) {
  // A path that has been left keeps its verdict.
  if (to.losses.is_in_doubt() && is_spared(to) && paths_.is_direct(to)) to.losses.acquit();
  if (!to.path_is_in_doubt()) return false;
  if (!is_in_use(to) && !is_examined(to)) {
    if (paths_.bypass(to) != nullptr) return true;
    to.detours.candidates = {};  // So its next datagram goes directly, and its ping brings us back here.
    return false;
  }
  if (!peers_.alive(to)) return true;
  if (is_spared(to) && !to.sizes.is_narrow()) return true;
  to.losses.review(!paths_.is_direct(to) || peers_.has_only_lossy_links(), clocks_.awake());
  if (to.losses.is_in_doubt()) begin_trial(to, trials_in_doubt_);
  // A path that is only examined seeks no way round, or the examinations would spread over the whole fabric.
  if (is_in_use(to)) seek_detours(to);
  doubted_at_[to.info.site] = clocks_.awake();
  return true;
}

void PathWatch::seek_detours(Peer& to) {
  const Time now = clocks_.awake();
  if (now < to.detours.ask_at || peers_.membership() == nullptr || !questions_to_relays_.take(clocks_.now()))
    return;
  // What the relays said in an earlier trouble may no longer hold.
  if (now - to.detours.ask_at >= kExaminationLasts && !to.path_is_poor()) to.detours.candidates = {};
  to.detours.ask_at = now + kBetweenQuestionsToRelays;
  for (size_t place = 0; place < to.detours.candidates.size(); ++place) {
    Detours::Candidate& candidate = to.detours.candidates[place];
    const unsigned loss = paths_.loss(candidate);
    // If one relay after another is no better, the next is unlikely to be.
    const Duration turn = std::min(kBeat * (1 << std::min(candidate.turn, 8U)), kLongestTurnOfARelay) +
                          (loss == msg::kLossUnknown ? kRelayKnowsWithin : 0s);
    if (!is_much_less(loss, paths_.loss(to)) && now - candidate.since >= turn) replace(candidate, place, to);
    Peer* relay = peers_.find(candidate.relay);
    if (relay == nullptr) continue;
    if (loss == 0) {
      candidate.turn = kTurnOfASoundRelay;
      candidate.since = now;
    }
    if (++candidate.unanswered == kMostUnansweredByARelay) candidate.onward_loss = msg::kUseless;
    examine(*relay);
    transport_.send_alone(*relay, msg::Way{.to = to.info.id});
    if (paths_.loss(candidate) == msg::kLossUnknown) to.detours.ask_at = now + kBeat;
  }
}

// All senders try the same relays for one peer, so that few paths into that peer are on trial.
void PathWatch::replace(Detours::Candidate& candidate, size_t place, const Peer& to) const {
  size_t turn = candidate.turn++;
  SiteId site = place == 0 ? to.info.site : self_.site;
  if (place == 2) {
    auto thirds = peers_.sites_nearest_first();
    const auto ends =
        std::ranges::remove_if(thirds, [&](SiteId one) { return one == site || one == to.info.site; });
    thirds.erase(ends.begin(), ends.end());
    if (thirds.empty()) return;
    site = thirds[turn % thirds.size()];
    turn /= thirds.size();
  }
  const Peer* relay = paths_.any_forwarder(site, to, static_cast<size_t>(to.info.id) + place + turn);
  const NodeId id = relay != nullptr ? relay->info.id : NodeId::kNone;
  if (id != candidate.relay) candidate = {.relay = id, .turn = candidate.turn};
  candidate.since = clocks_.awake();
}

void PathWatch::on(Peer& from, const msg::Way& way) {
  Peer* to = peers_.find(way.to);
  if (to == nullptr || way.to == self_.id) return;
  if (!way.is_answer) {
    const bool is_direct = paths_.bypass(*to) == nullptr && !paths_.broken(*to);
    if (is_direct) examine(*to);
    return transport_.send_alone(from, msg::Way{way.to, true, is_direct ? paths_.loss(*to) : msg::kUseless});
  }
  for (Detours::Candidate& candidate : to->detours.candidates) {
    if (candidate.relay != from.info.id) continue;
    candidate.onward_loss = way.loss;
    candidate.unanswered = 0;
  }
}

// Only the paths that are in doubt or examined have anything to lose.
void PathWatch::serialize(Archive& archive) {
  std::vector<NodeId> kept;
  peers_.each([&](const Peer& peer) {
    if (peer.path_is_in_doubt() || is_examined(peer)) kept.push_back(peer.info.id);
  });
  std::ranges::sort(kept);
  archive(kept, doubted_at_);
  for (const NodeId id : kept) {
    Peer retired;
    Peer* known = peers_.find(id);
    Peer& peer = known != nullptr ? *known : retired;
    archive(peer.sizes, peer.losses, peer.detours, peer.examined_at);
    if (known != nullptr) watch(peer);
  }
}

}  // namespace ff
