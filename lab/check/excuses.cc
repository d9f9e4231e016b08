#include "lab/check/excuses.h"

#include <algorithm>

namespace ff::lab {
namespace {

constexpr Duration kAckWait = 45ms;  // A delayed ACK, and the lab's timer ticks.
constexpr Duration kTicks = 2ms;
constexpr Duration kInSocket = 5ms;  // What a dying process may have left unread.

// One way, with the emulator's own timer ticks, and this much jitter on each link.
Duration longest_path(const Story& story, const Record& record, Duration jitter) {
  Duration longest{};
  for (int site = 0; site < record.sites() && story.server != kNoServer; ++site) {
    if (!story.has_seen(site)) continue;
    const int home = record.server(story.server).site;
    if (site != home) longest = std::max(longest, record.one_way(site, home) + jitter);
  }
  return story.client_rtt / 2 + jitter + kTicks + longest;
}

// What a degraded link added to the connection's path at some time from `from` to `to`.
Duration link_delay(const Story& story, const Record& record, Time from, Time to) {
  Duration most{};
  if (story.server == kNoServer) return most;
  const int site = record.server(story.server).site;
  for (const Happening& fault : record.faults()) {
    const Event& event = fault.event;
    if (event.action != Action::kLinkDegrade || fault.at > to || fault.end < from) continue;
    if ((event.peer == site && story.has_seen(event.site)) ||
        (event.site == site && story.has_seen(event.peer))) {
      most = std::max(most, from_ms(event.delay_ms));
    }
  }
  return most;
}

std::vector<Loss> losses_of(const Story& story) {
  return story.trouble ? story.trouble->losses : std::vector<Loss>{};
}

// How a byte or a SYN is tried.
struct Tries {
  Time first;
  Duration retry{};   // The least time from one try to the next.
  Duration flight{};  // The longest that a try is on its way.
  Duration slack{};   // An answer to a try belongs to it if it is sent within this.
  bool has_probe = false;
};

// A client that was still connecting may have been at any site.
bool may_have_met(const Story& story, const Happening& fault) {
  return fault.silences() && (story.established > fault.at || story.has_seen(fault.event.site));
}

// A packet that was on its way when a fault struck is in no record, since the fault was not known yet.
std::vector<Loss> losses_in_flight(const Story& story, const Record& record, const Tries& tries, Time sent) {
  std::vector<Loss> losses;
  for (const Happening& fault : record.faults()) {
    if (fault.at < sent || fault.at > sent + tries.flight + kInSocket) continue;
    const auto add = [&](Reason reason) {
      losses.push_back({tries.first, sent, std::min(sent + tries.retry, fault.holds_until()), reason});
    };
    if (may_have_met(story, fault)) add(Reason::kRouterConvergence);
    if (story.server == kNoServer) continue;
    const Server& server = record.server(story.server);
    if (fault.stalls(server)) add(Reason::kServerOutage);
    if (fault.cuts(story.first_site, server.site)) add(Reason::kLinkCut);
  }
  return losses;
}

// After a slow handshake the client resends later than it would have with a perfect fabric, so the earlier
// tries are in no record. They are lost if it has stayed behind a cut. They come at T, 2T, 4T and so on.
std::optional<Loss> loss_behind_cut(const Story& story, const Record& record, const Tries& tries, Time sent) {
  const Time written = tries.first;
  if (sent == written || story.moved || story.resends_all || story.counts_at != story.first_site)
    return std::nullopt;
  const std::optional<Obstacle> obstacle = record.obstacle({story.first_site, story.first_site}, story.server,
                                                           story.convergence, sent + story.client_rtt / 2);
  if (!obstacle || obstacle->reason != Reason::kLinkCut || obstacle->until != kNever) return std::nullopt;
  return Loss{written, sent, sent + (sent - written), Reason::kLinkCut};
}

// With a grace a connection outlasts a long outage, in which its tries drift from their planned times. One is
// lost all the same if the record has a later one that the same outage took.
void add_long_outage(const Story& story, const Record& record, const Tries& tries, Time sent,
                     std::vector<Loss>& losses) {
  if (record.grace() == Duration{} || !story.trouble) return;
  for (const Loss& later : story.trouble->losses) {
    const auto takes_both = [&](const Happening& fault) {
      return fault.is_long() && fault.in_force(sent) && fault.in_force(later.sent);
    };
    if ((later.reason == Reason::kLinkCut || later.reason == Reason::kServerOutage) && later.sent > sent &&
        std::ranges::any_of(record.faults(), takes_both))
      losses.push_back({tries.first, sent, later.sent, later.reason});
  }
}

// A frozen server sends nothing, so nothing of its own is in the record either.
void add_pauses(const Story& story, const Record& record, std::vector<Loss>& losses) {
  for (const Happening& fault : record.faults()) {
    if (fault.event.action != Action::kSitePause || !fault.stalls(record.server(story.server))) continue;
    if (fault.end != kNever) losses.push_back({fault.at, fault.at, fault.end, Reason::kServerOutage});
  }
}

Time runs_again_at(const Happening& fault) { return fault.end == kNever ? kNever : fault.end + kProgramLoad; }

// When the router loses what a client sends, by the client's clock.
struct Gap {
  Time began;
  Time ended;
  Time held_until = kNever;  // If a frozen forwarder has the packet, and will pass it on.
};

// The router sees every change `convergence` late. It has no route from the last forwarder's end to the first
// one's return.
Gap gap_without_route(const Story& story, const Record& record, Time sent) {
  const Duration shift = story.convergence - story.client_rtt / 2;
  Gap gap{Time::min(), kNever};
  for (const Happening& fault : record.faults()) {
    if (!fault.silences() || fault.at + shift > sent + kTicks || runs_again_at(fault) <= sent - shift)
      continue;
    gap.began = std::max(gap.began, fault.at + shift);
    if (fault.end != kNever) gap.ended = std::min(gap.ended, runs_again_at(fault) + shift);
  }
  return gap.began == Time::min() ? Gap{sent, sent} : gap;
}

// It lasts until the router has left the silent forwarder, or that runs again.
Gap gap_at_silent_forwarder(const Story& story, const Record& record, const Tries& tries, Time sent) {
  Gap gap{sent, sent};
  for (const Happening& fault : record.faults()) {
    if (!may_have_met(story, fault) || fault.at > sent + tries.flight + kInSocket) continue;
    const Time ended = std::min(fault.at + story.convergence, runs_again_at(fault)) - story.client_rtt / 2;
    if (ended > gap.ended || (gap.ended == sent && fault.at > sent))
      gap = {sent, std::max(ended, sent + kTicks), fault.holds_until()};
  }
  return gap;
}

// A fabric can make Linux try at any time, unless its client has written nothing else before the deadline.
Time first_try_from(Time open, const Story& story, const Delivery& stall, Time deadline) {
  if (!stall.is_to_server || !story.trouble) return open;
  for (const LongWait& wait : story.trouble->long_waits) {
    if (std::chrono::abs(wait.written - stall.written) > kTicks || wait.alone_until < deadline) continue;
    for (const Time at : wait.tries) {
      if (at >= open) return at;
    }
    return std::max(open, wait.any_try_from);
  }
  return open;
}

// Of a wait behind the router, only what no fabric can hasten is excused: the router's own gap, and a lone
// segment's timer. A game's own transport cannot be hastened at all.
void hasten(std::vector<Loss>& losses, const Story& story, const Record& record, const Delivery& stall,
            const Tries& tries, Time deadline) {
  for (Loss& loss : losses) {
    if (loss.reason != Reason::kRouterConvergence || story.resends_all) continue;
    const Gap gap = loss.had_no_route ? gap_without_route(story, record, loss.sent)
                                      : gap_at_silent_forwarder(story, record, tries, loss.sent);
    const bool is_in_gap = gap.ended > std::max(loss.sent, stall.written);
    loss.retry =
        std::min(is_in_gap ? first_try_from(gap.ended, story, stall, deadline) : gap.ended, gap.held_until);
    loss.sent = gap.began;
  }
}

struct Chance {
  Time at;
  std::optional<Reason> reason;     // None if the emulator lost nothing.
  bool is_resend_of_first = false;  // The last loss was of the very byte that was waited for.
  bool follows_a_repeat = false;    // The last loss was of something that had been sent before.
};

bool is_by_chance(Reason reason) {
  return reason == Reason::kPlayerLinkLoss || reason == Reason::kWideAreaLoss;
}

// Follows the losses from the first try on. `unrecorded` gives those of a try that was sent at some time. A
// loss probe may repeat a later segment, and so put a byte's first resend off by one more timeout.
template <typename Unrecorded>
Chance first_chance(const std::vector<Loss>& recorded, const Tries& tries, Unrecorded unrecorded) {
  Chance chance{.at = tries.first};
  for (Time tried = kNever; tried != chance.at;) {
    tried = chance.at;
    const bool may_be_put_off =
        tries.has_probe && chance.reason && is_by_chance(*chance.reason) && !chance.follows_a_repeat;
    const auto follow = [&](const Loss& loss) {
      const bool is_put_off = may_be_put_off && is_by_chance(loss.reason) && loss.written == tries.first;
      if (loss.sent <= tried + tries.slack + (is_put_off ? tries.retry : Duration{}) &&
          loss.retry > chance.at)
        chance = {loss.retry, loss.reason, loss.written == tries.first, loss.sent > loss.written};
    };
    std::ranges::for_each(unrecorded(tried), follow);
    std::ranges::for_each(recorded, follow);
  }
  return chance;
}

// A perfect fabric resets or refuses in an outage, so an outage excuses no late answer.
std::vector<Loss> without_outages(std::vector<Loss> losses) {
  std::erase_if(losses, [](const Loss& loss) {
    return loss.reason == Reason::kServerOutage || loss.reason == Reason::kLinkCut;
  });
  return losses;
}

bool is_syn_flood(const Record& record, Time now) {
  return std::ranges::any_of(record.faults(), [&](const Happening& fault) {
    return fault.event.action == Action::kFlood && fault.event.kind == FloodKind::kSyn && fault.in_force(now);
  });
}

// A lost SYN-ACK costs the SYN that it answers, however soon a perfect fabric would have let it come. The
// fabric's own does so only in a SYN flood, when no fabric may keep what it needs to send it again.
// The first SYN is left out: the server sends its answer again, so the loss of the second would not matter.
std::vector<Loss> setup_losses(const Story& story, const Record& record) {
  std::vector<Loss> losses = without_outages(losses_of(story));
  for (Loss& loss : losses) {
    if (loss.next_syn == kNever || (loss.is_fabrics && !is_syn_flood(record, loss.sent))) continue;
    if (loss.next_syn < story.first_sent + 3 * story.syn_retry / 2) continue;
    if (loss.is_fabrics) loss.retry = loss.next_syn;
    loss.sent = std::min(loss.sent, loss.retry - story.syn_retry);
  }
  return losses;
}

// When a perfect fabric would have been done, on links that were not degraded.
struct Perfect {
  Time soonest;  // With no jitter...
  Time latest;   // ...and with the worst.
};

// Where jitter decides whether a perfect fabric misses, only a fabric that was as quick as one is excused.
std::optional<Reason> weigh(const Chance& chance, Perfect perfect, Duration added_by_link, Time deadline,
                            Time done, Duration allowed) {
  if (perfect.latest + added_by_link <= deadline) return std::nullopt;
  const bool surely_misses = perfect.soonest + added_by_link > deadline;
  if (done > perfect.latest + added_by_link + (surely_misses ? allowed : Duration{})) return std::nullopt;
  if (perfect.latest <= deadline) return Reason::kWideAreaDelay;
  return chance.reason;
}

// It takes `trips` ways between client and server from the chance.
Perfect perfect_after(const Chance& chance, int trips, const Story& story, const Record& record) {
  return {chance.at + trips * longest_path(story, record, {}),
          chance.at + trips * longest_path(story, record, record.jitter())};
}

// Each split, and for each the part that `site` is left in while others overlap it.
std::vector<Division> divisions_around(int site, const Record& record) {
  std::vector<Division> divisions;
  for (const Happening& fault : record.faults()) {
    if (fault.event.action != Action::kPartition && fault.event.action != Action::kSiteIsolate) continue;
    Division alone{fault.at, fault.end, {}, record.longest_one_way()};
    for (int other = 0; other < record.sites(); ++other) alone.side.push_back(fault.cuts(site, other));
    Division together = alone;
    for (const Division& earlier : divisions) {
      if (earlier.until <= fault.at) continue;
      together.until = std::min(together.until, earlier.until);
      for (int other = 0; other < record.sites(); ++other)
        together.side[other] = together.side[other] || earlier.side[other];
    }
    if (together.side != alone.side) divisions.push_back(std::move(together));
    divisions.push_back(std::move(alone));
  }
  return divisions;
}

// Its tuple is one, or its round was under way as a whole site fell silent. It waits like that host's
// clients.
bool may_be_a_silent_hosts(const Story& story, const Happening& fault, const Record& record) {
  const Action action = fault.event.action;
  if (story.previous_server != kNoServer && fault.at <= story.ended) {
    const Server& last = record.server(story.previous_server);
    if (last.died == fault.at || fault.stalls(last) || fault.cuts(story.last_site, last.site)) return true;
  }
  return (action == Action::kSiteDown || action == Action::kSiteIsolate || action == Action::kSitePause ||
          action == Action::kPartition) &&
         was_opening_at(fault.at, story.first_sent);
}

}  // namespace

Duration usual_delay(const Story& story, const Record& record) {
  if (story.server == kNoServer || story.first_site == kNoSite) return story.client_rtt / 2;
  return story.client_rtt / 2 + record.one_way(story.first_site, record.server(story.server).site);
}

std::optional<Reason> excuse_stall(const Story& story, const Delivery& stall, const Record& record) {
  if (story.server == kNoServer) return std::nullopt;
  const Duration path = longest_path(story, record, record.jitter());
  const Duration degraded = link_delay(story, record, stall.written, stall.delivered);
  std::vector<Loss> losses = losses_of(story);
  add_pauses(story, record, losses);
  const Tries tries{stall.written, stall.first_retry, path + degraded, 2 * path + degraded + kAckWait,
                    !story.resends_all};
  const Time deadline = stall.written + usual_delay(story, record) + kMostAddedDelay;
  hasten(losses, story, record, stall, tries, deadline);
  const Chance chance = first_chance(losses, tries, [&](Time sent) {
    std::vector<Loss> unrecorded = losses_in_flight(story, record, tries, sent);
    hasten(unrecorded, story, record, stall, tries, deadline);
    const std::optional<Loss> cut = loss_behind_cut(story, record, tries, sent);
    if (cut && stall.is_to_server) unrecorded.push_back(*cut);
    add_long_outage(story, record, tries, sent, unrecorded);
    return unrecorded;
  });

  // A cut took all that the client sent before it vanished, so a perfect fabric would have delivered none of
  // it.
  const bool never_tries = story.is_udp && stall.is_to_server && story.ending == Ending::kVanished &&
                           chance.at + kTicks > story.ended;
  if (never_tries && chance.reason == Reason::kLinkCut) return chance.reason;

  // The bytes behind a resent segment follow when that one has been acknowledged.
  const bool is_hastened = chance.reason == Reason::kRouterConvergence && !story.resends_all;
  const bool waits_for_ack =
      chance.reason && !chance.is_resend_of_first && !story.resends_all && !is_hastened;
  // In UDP only goodbyes are repeated, and a server repeats its own only in answer to the client's next.
  const bool answers_goodbye = story.is_udp && !stall.is_to_server && chance.follows_a_repeat;
  // A router holds a server's bytes up only by losing the ACKs that they wait for.
  const int least_trips = answers_goodbye || (is_hastened && !stall.is_to_server) ? 2 : 1;
  const Perfect perfect = perfect_after(chance, waits_for_ack ? 3 : least_trips, story, record);
  // Only a client's packets cross the links between sites.
  const int crossings = waits_for_ack && stall.is_to_server ? 2 : 1;
  return weigh(chance, perfect, crossings * degraded, deadline, stall.delivered, kMostAddedDelay);
}

Time answer_owed_from(const Story& story, const Record& record) {
  Time owed = story.first_sent;
  if (!story.is_udp) return owed;
  std::vector<Try> tries{{story.first_sent + story.client_rtt / 2, story.last_site}};
  if (story.trouble && !story.trouble->tries.empty()) tries = story.trouble->tries;
  std::vector<Division> divisions;
  for (int site = 0; site < record.sites(); ++site) {
    if (std::ranges::count(tries, static_cast<size_t>(site), &Try::site) > 0)
      std::ranges::move(divisions_around(site, record), std::back_inserter(divisions));
  }
  for (const Division& division : divisions) {
    const size_t counts = try_that_counts(tries, division, story.previous_server != kNoServer);
    if (counts > 0)
      owed = std::max(owed, counts < tries.size() ? tries[counts].at - story.client_rtt / 2 : division.until);
  }
  for (const Happening& fault : record.faults()) {
    if (record.grace() == Duration{} || !may_be_a_silent_hosts(story, fault, record)) continue;
    // Once the host is back only the client's next try can be answered, and it may have doubled its wait.
    const Time grace_ends = fault.at + record.grace();
    owed = std::max(owed, fault.end < grace_ends ? fault.end + (fault.end - story.first_sent) : grace_ends);
  }
  return owed;
}

std::optional<Reason> excuse_setup(const Story& story, Time answered, const Record& record) {
  const Duration degraded = link_delay(story, record, story.first_sent, answered);
  const Duration flight = longest_path(story, record, record.jitter()) + 2 * record.longest_one_way();
  const Tries tries{story.first_sent, story.syn_retry, flight, flight + degraded + kAckWait};
  const Chance chance = first_chance(setup_losses(story, record), tries, [&](Time sent) {
    return without_outages(losses_in_flight(story, record, tries, sent));
  });
  return weigh(chance, perfect_after(chance, 2, story, record), degraded, story.first_sent + kMostAnswerTime,
               answered, kMostAnswerTime);
}

std::optional<Reason> excuse_reset(const Story& story, Time fault, const Record& record) {
  // A perfect fabric probes, and does not wait for the client's back-off.
  std::vector<Loss> losses = without_outages(losses_of(story));
  for (Loss& loss : losses) loss.retry = std::min(loss.retry, loss.sent + kProbeInterval);
  for (const Happening& dark : record.faults()) {
    if (dark.event.action != Action::kSiteDown || !story.has_seen(dark.event.site)) continue;
    losses.push_back({dark.at, dark.at, dark.at + story.convergence, Reason::kRouterConvergence});
  }
  const Tries tries{.first = fault + kPerfectReset, .slack = story.client_rtt + kAckWait};
  const Chance chance = first_chance(losses, tries, [](Time) { return std::vector<Loss>{}; });
  const Time perfect = chance.at + 3 * story.client_rtt / 2;
  return weigh(chance, {perfect, perfect}, Duration{}, fault + kMostAnswerTime, story.ended, kMostAnswerTime);
}

}  // namespace ff::lab
