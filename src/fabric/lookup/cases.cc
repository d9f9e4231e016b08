#include "fabric/lookup/cases.h"

namespace ff {
namespace {

constexpr size_t kMaxCases = size_t{1} << 20;

// `received` is only a bound: a packet that ends the process's sleep is dated from the sleep's start. That
// would hide that it came after a verdict.
Time seen_at(Time received, Time now) { return now - received <= kBeat ? now : received; }

}  // namespace

Case* Cases::find_or_open(const Key& key) {
  if (Case* known = find(key.flow)) return known;
  if (size() >= kMaxCases) {
    node_.counters.add(Counter::kDropLookupsFull);
    return nullptr;
  }
  Case& opened = add(key);
  opened.count_by_panel(seats_);
  opened.opened_at = node_.now();
  opened.opened_awake_at = node_.clocks.awake();
  return &opened;
}

void Cases::note(Case& open_case, Evidence evidence) {
  if (!open_case.is_wide()) {
    open_case.evidence = evidence;
  } else if (!open_case.evidence || open_case.evidence->ack != evidence.ack) {
    open_case.later_evidence = evidence;
    // The answers so far say nothing of a later packet, whose connection may have opened since.
    if (std::ranges::any_of(open_case.named(), &Lookup::Named::absent)) {
      go_wide(open_case);
    } else if (!open_case.has_route()) {
      open_case.ask_local_home(node_, seats_);
    }
  }
}

void Cases::take(Case& open_case, const Packet& packet, Time received, DatagramName name) {
  // A client's ICMP error that waited out a cut could end the tuple's next flow at the server.
  if (packet.kind == PacketKind::kIcmpError && !packet.flow.is_tcp() && !node_.peers.has_quorum())
    return node_.counters.add(Counter::kDropNoRoute);
  open_case.backlog.keep(node_, budget_, packet.bytes, received, name);
  node_.notifier.hear(packet);
  open_case.quiet = false;
  const std::optional<Evidence> evidence = evidence_in(packet);
  if (!evidence) return;
  if (!node_.peers.has_quorum()) open_case.opened_at = node_.now();  // A stay must not end with its case.
  if (packet.kind == PacketKind::kUdp) {
    open_case.stay.see_datagram(seen_at(received, node_.now()));
    return note(open_case, *evidence);
  }
  if (!open_case.stay.begun()) recall_last_use(open_case);
  open_case.stay.note_unsettled_router(router_settles_at_);
  const bool other_connection = open_case.stay.see_segment(received, packet, id_of(packet));
  note(open_case, *evidence);
  if (other_connection && open_case.later_evidence) go_wide(open_case);
}

// Packets were tunnelled until the host was suspect, and the cache has the time of the last.
void Cases::recall_last_use(Case& open_case) {
  const CachedRoute* cached = cache_.find(open_case.key);
  const Peer* host = cached != nullptr ? node_.peers.find(cached->host) : nullptr;
  if (host == nullptr) return;
  const Silence silence{node_.peers.trouble(*host) + kSuspectAfter, node_.peers.round_trip(*host) / 2};
  // Once the host may have had its verdict, the packet may be of a new connection that opened elsewhere.
  const bool may_be_dead = node_.peers.health(*host) == Health::kDead || node_.peers.isolated();
  if (may_be_dead && silence.length >= kDeadAfter) return;
  // What was tunnelled just after our own pause may have waited through it.
  const Duration idle = cache_.idle(*cached);
  const bool lost = idle <= std::min(silence.outage(), node_.clocks.since_pause() - kSuspectAfter);
  if (cached->mark != 0)
    open_case.stay.recall_bytes(cached->mark, lost ? std::optional(node_.now() - idle) : std::nullopt);
  // It may have been here without a packet for long.
  const Duration grace = node_.services.grace_of(open_case.key.flow);
  if (idle <= silence.outage() || silence.outage() <= grace + kClientRetriesWithin)
    open_case.stay.note_residence();
}

void Cases::go_wide(Case& open_case, bool bars) {
  renew(open_case);
  if (!open_case.is_wide() || open_case.later_evidence ||
      node_.now() - open_case.first_asked_at >= kDeadline) {
    open_case.first_id = open_case.id;
    open_case.first_asked_at = node_.now();
  }
  if (open_case.later_evidence) open_case.evidence = std::exchange(open_case.later_evidence, std::nullopt);
  open_case.waiting = false;
  const Evidence asked = open_case.evidence.value_or(Evidence{});
  open_case.go_wide(node_, seats_, bars,
                    {open_case.evidence && open_case.key.flow.is_tcp(), asked.seq, asked.ack});
}

// No packet will open a silent UDP client's case again, and the homes count on it. So it ages by the clock on
// which it waits, which crawls while this process is starved, for as long as its tuple cannot have reopened.
void Cases::schedule(Case& open_case, Time due) {
  const bool is_silent = !open_case.key.flow.is_tcp() && open_case.briefed && !open_case.stay.begun();
  if (is_silent && open_case.since_asked(node_) < 2 * kLinger)
    open_case.opened_at = node_.now() - (node_.clocks.awake() - open_case.opened_awake_at);
  Pending::schedule(open_case, due);
}

void Cases::prolong(Case& open_case) {
  open_case.opened_at = node_.now();
  open_case.opened_awake_at = node_.clocks.awake();
  open_case.backlog.drop_expired(node_);
  go_wide(open_case);
}

void Cases::close(Case& open_case, Counter backlog_cause) {
  open_case.backlog.drop(node_, backlog_cause);
  erase(open_case);
}

// A site that has come back raises its route, and takes its players back even if it is cut off again by then.
void Cases::watch_routes() {
  const auto unsettle = [&](Duration changes_in) {
    router_settles_at_ = std::max(router_settles_at_, node_.now() + changes_in + kRouterTakes + 2 * kBeat);
  };
  if (!std::exchange(route_lowered_, own_route_.is_lowered()) && route_lowered_) unsettle({});
  for (SiteId site = 0; site < node_.settings.sites; ++site) {
    const bool is_alive = node_.peers.site_alive(site);
    if (is_alive && missed_.has(site))
      unsettle(std::max(wait_after_cut(node_.peers.site_trouble(site)), Duration{}));
    missed_.set(site, !is_alive);
  }
}

}  // namespace ff
