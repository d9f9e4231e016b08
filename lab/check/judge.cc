#include "lab/check/judge.h"

#include <fmt/format.h>

#include <algorithm>

#include "lab/check/describe.h"
#include "lab/check/excuses.h"
#include "lab/check/resets.h"
#include "lab/check/split.h"
#include "lab/rules/udp_flows.h"

namespace ff::lab {
namespace {

constexpr Duration kYoung = 500ms;

Time death_of(ServerId server, const Record& record) {
  return server == kNoServer ? kNever : record.server(server).died;
}

// A server's word on a connection goes missing only if its machine really lost power just after accepting it.
Time death_of_unheard_server(const Story& story, const Record& record) {
  constexpr Duration kWordUnsent = 100ms;
  constexpr Duration kDatedEarly = 100ms;  // Such a loss is dated by the last beacon before it.
  for (const Happening& fault : record.faults()) {
    const bool just_after =
        story.first_sent <= fault.at + kDatedEarly && fault.at <= story.established + kWordUnsent;
    if (fault.event.action == Action::kSiteDown && fault.event.site == story.accepted_in && just_after)
      return fault.at;
  }
  return kNever;
}

Duration added_delay(const Story& story, const Record& record) {
  return std::max(story.worst_delay - usual_delay(story, record), Duration::zero());
}

bool has_an_answer(const Story& story) {
  return story.established != kNever || story.ending == Ending::kRefused;
}

bool overlaps(const Happening& fault, const Story& story) {
  return fault.at <= story.ended && fault.end >= story.first_sent;
}

// Whether the fault stood between the client and its living server.
bool separates(const Happening& fault, const Story& story, const Record& record) {
  if (story.server == kNoServer || !overlaps(fault, story)) return false;
  const Server& server = record.server(story.server);
  for (int site = 0; site < record.sites(); ++site) {
    if (story.has_seen(site) && fault.cuts(site, server.site)) return true;
  }
  return fault.stalls(server);
}

bool was_young_at(Time fault, const Story& story) {
  return story.first_sent <= fault && fault < story.established + kYoung && fault <= story.ended;
}

// A dark host looks like one that is cut off and still has the tuple, until it starts again or has been
// silent for two minutes.
constexpr Duration kRetiredWithin = 125s;

Time known_to_have_stopped(const Server& server) {
  return std::min(server.replaced, server.died + kRetiredWithin);
}

bool may_seem_cut_off(const Story& story, const Record& record) {
  return story.first_sent - kMostAnswerTime < known_to_have_stopped(record.server(story.previous_server));
}

// The host takes a moment to register again. A fault of another kind may begin the waits afresh.
bool may_be_the_old_flow(const Story& story, const Record& record) {
  constexpr Duration kRegisteredWithin = 5s;
  const Server& last = record.server(story.previous_server);
  Time known = known_to_have_stopped(last) + kRegisteredWithin;
  for (const Happening& fault : record.faults()) {
    const Time over = fault.end != kNever ? fault.end : fault.at;
    const bool is_death = fault.event.action == Action::kBackendCrash ||
                          (fault.event.action == Action::kSiteDown && fault.at <= last.died);
    if (!is_death && fault.at <= story.ended && over > last.died)
      known = std::max(known, over + kRetiredWithin);
  }
  return story.first_sent < known + kUdpFlowLasts;
}

// The flows that follow a tuple's first have the same promise. A server reports a visit's two ends.
bool keeps_each_server(std::vector<Observation> seen) {
  std::ranges::sort(seen, {}, &Observation::at);
  return std::ranges::adjacent_find(seen, [](const Observation& last, const Observation& next) {
           return last.server != next.server && next.at - last.at < kUdpFlowLasts;
         }) == seen.end();
}

bool is_calm(const Story& story, const Record& record) {
  constexpr std::array kHarmless{Action::kRouteShift, Action::kMembershipLag, Action::kClockStep};
  return std::ranges::none_of(record.faults(), [&](const Happening& fault) {
    if (std::ranges::count(kHarmless, fault.event.action) > 0) return false;
    const Action action = fault.event.action;

    const bool is_loss = action == Action::kSiteDown || action == Action::kBackendCrash ||
                         action == Action::kForwarderCrash || action == Action::kControlCrash;
    // A perfect fabric goes round a broken path, however long it lasts.
    const Time in_force_until =
        (is_loss && !fault.event.for_ms) || action == Action::kPathCut ? fault.at : fault.end;
    return fault.at <= story.ended && story.first_sent < std::max(in_force_until, fault.at + kMostAnswerTime);
  });
}

Count missed_by(Count violation) {
  if (violation == Count::kUnanswered) return Count::kMissedAnswer;
  return violation == Count::kBlackholed ? Count::kMissedReset : Count::kMissedDelay;
}

bool is_bystander(const Story& story, const Record& record) {
  const auto lost_to_a_fault = [](const Loss& loss) {
    return loss.reason != Reason::kPlayerLinkLoss && loss.reason != Reason::kWideAreaLoss &&
           loss.reason != Reason::kTupleInUse;
  };
  if (story.moved || (story.trouble && std::ranges::any_of(story.trouble->losses, lost_to_a_fault))) {
    return false;
  }
  return std::ranges::none_of(record.faults(), [&](const Happening& fault) {
    if (fault.event.action != Action::kLinkDegrade || story.server == kNoServer) {
      return separates(fault, story, record);
    }
    const int ingress = story.first_site;
    return overlaps(fault, story) && std::minmax(fault.event.site, fault.event.peer) ==
                                         std::minmax(ingress, record.server(story.server).site);
  });
}

struct Lateness {
  bool is_late = false;
  std::optional<Reason> excuse;  // Only if every late byte has one.
  std::vector<History::Wait> waits;
  bool is_only_a_fin = false;
};

std::vector<History::Wait> waits_of(const std::vector<Delivery>& stalls, const Story& story,
                                    const Record& record) {
  std::vector<History::Wait> waits;
  waits.reserve(stalls.size());
  for (const Delivery& stall : stalls)
    waits.push_back({stall.written, stall.delivered, usual_delay(story, record)});
  return waits;
}

Lateness lateness(const Story& story, const Record& record) {
  if (!story.trouble) return {};
  std::vector<Delivery> excused;
  std::vector<Delivery> others;
  std::optional<Reason> reason;
  for (const Delivery& stall : story.trouble->stalls) {
    if (stall.delay() - usual_delay(story, record) <= kMostAddedDelay) continue;
    const std::optional<Reason> excuse = excuse_stall(story, stall, record);
    (excuse ? excused : others).push_back(stall);
    if (excuse) reason = excuse;
  }
  // A byte that was written during an excused stall belongs to the same miss, if it followed promptly.
  const auto follows_an_excused = [&](const Delivery& stall) {
    return std::ranges::any_of(excused, [&](const Delivery& first) {
      return first.written <= stall.written && stall.written <= first.delivered &&
             stall.delivered <= first.delivered + kMostAddedDelay;
    });
  };
  const bool is_only_a_fin =
      std::ranges::all_of(excused, &Delivery::is_fin) && std::ranges::all_of(others, &Delivery::is_fin);
  std::erase_if(others, follows_an_excused);
  if (!others.empty())
    return {.is_late = true, .waits = waits_of(others, story, record), .is_only_a_fin = is_only_a_fin};
  return {reason.has_value(), reason, waits_of(excused, story, record)};
}

}  // namespace

void add_to_story(Story& story, const Observation& seen, const Record& record) {
  using Kind = Observation::Kind;
  if (seen.to_site != kNoSite && record.had_way_round_loss(seen.site, seen.to_site, seen.at)) return;
  if (seen.kind == Kind::kLost)
    return story.note_loss({seen.written, seen.at, seen.at + seen.span, seen.reason});
  if (seen.kind == Kind::kStall)
    return story.note_delivery({.written = seen.written,
                                .delivered = seen.at,
                                .first_retry = seen.span,
                                .is_to_server = true,
                                .is_fin = seen.is_fin});
  if (story.server == kNoServer) story.server = seen.server;
  if (seen.kind == Kind::kDoubled) return;
  if (seen.packets > 0) story.note_packets(seen);
  story.stream_errors += seen.stream_errors;
  if (seen.kind == Kind::kOpened) ++story.open_visits;
  if (seen.kind == Kind::kClosed) {
    --story.open_visits;
    story.worst_delay = std::max(story.worst_delay, seen.span);
  } else if (seen.site == story.last_site && seen.at >= story.moved_at) {
    const Duration path = record.one_way(seen.site, record.server(seen.server).site);
    // Otherwise a packet has come since the move, and this one ends a later move that was not timed.
    if (seen.written <= story.moved_at)
      story.fabric_delay = std::max({story.fabric_delay, seen.at - story.moved_at - path, Duration::zero()});
    story.moved_at = kNever;
  }
}

void Judge::check_server(const Observation& seen, ServerId first, const Record& record) {
  if (seen.kind == Observation::Kind::kDoubled) return note_doubled(seen, record);
  if (seen.packets == 0) return;
  if (keep_history_) history_.visits.push_back({seen.conn, seen.server, seen.packets, seen.at});
  if (seen.server != first) note_misrouted(seen, first, record);
}

// Returns whether its datagrams have rightly opened a new flow, since its own had ended. A server that writes
// by itself keeps its flows, and in a split a host may see no quorum.
bool Judge::judge_other_servers(const Story& story, const Record& record) {
  if (!story.trouble || story.trouble->elsewhere.empty()) return false;
  const std::vector<Observation>& elsewhere = story.trouble->elsewhere;
  Time idle_from = story.heard_at;
  for (const Happening& fault : record.faults()) {
    const bool cuts_host_off =
        fault.event.action == Action::kPartition ||
        (fault.event.action == Action::kSiteIsolate && fault.event.site == record.server(story.server).site);
    if (cuts_host_off && overlaps(fault, story)) idle_from = std::max(idle_from, fault.end);
  }
  const Time first_at = std::ranges::min(elsewhere, {}, &Observation::at).at;
  if (scenario_.traffic[story.group].server_packets_per_s.mean() == 0 &&
      idle_from <= first_at - kUdpFlowLasts && keeps_each_server(elsewhere))
    return true;
  for (const Observation& seen : elsewhere) note_misrouted(seen, story.server, record);
  return false;
}

void Judge::note_misrouted(const Observation& seen, ServerId first, const Record& record) {
  figures_[Count::kMisrouted] += seen.packets;
  auto& examples = figures_.examples[static_cast<size_t>(Count::kMisrouted)];
  if (examples.size() < kExamplesOfEach) examples.push_back(describe_misrouted(seen, first, record, zero_));
}

void Judge::note_doubled(const Observation& seen, const Record& record) {
  if (keep_history_) history_.visits.push_back({seen.conn, seen.server, 0, seen.at, /*is_doubled=*/true});
  ++figures_[Count::kDoubled];
  auto& examples = figures_.examples[static_cast<size_t>(Count::kDoubled)];
  if (examples.size() < kExamplesOfEach) examples.push_back(describe_doubled(seen, record, zero_));
}

void Judge::sentence(const Story& story, const Record& record) {
  excuse_.reset();
  violation_.reset();
  judge_setup(story, record);
  const bool has_lapsed = judge_other_servers(story, record);
  if (story.established != kNever) {
    ++figures_[Count::kOpened];
    figures_.round_trip.add(2 * usual_delay(story, record));
    if (story.moved) ++figures_[Count::kMoved];
    if (story.ending == Ending::kReset) ++figures_[Count::kReset];
    if (story.fabric_delay >= Duration::zero()) figures_.fabric_delay.add(story.fabric_delay);
    if (!has_lapsed && judge_fate(story, record)) judge_survivor(story, record);
  }
  if (keep_history_) {
    history_.attempts.push_back({story.conn, story.group, story.first_site, story.last_site, story.ending,
                                 story.stream_errors, story.first_sent, story.established, story.ended,
                                 added_delay(story, record), excuse_, violation_});
  }
}

void Judge::judge_setup(const Story& story, const Record& record) {
  const Time answered = std::min(story.established, story.ended);
  const bool has_answer = has_an_answer(story);
  if (has_answer) {
    figures_.setup.add(answered - story.first_sent);
    note_wait(story, "setup_ms", {story.first_sent, answered});
  }
  const Time owed = answer_owed_from(story, record);
  if ((!has_answer && owed == story.first_sent) || answered - owed > kMostAnswerTime) {
    charge(Count::kUnanswered, excuse_setup(story, answered, record), story, record,
           {.symptom = Symptom::kUnanswered, .waits = {{owed, answered}}});
  } else if (answered - story.first_sent > kMostAnswerTime) {
    ++figures_[Count::kWaitedOutSplit];
  }
  if (story.ending == Ending::kRefused) judge_refusal(story, record);
}

// Only TCP shows that a client on a dead server's tuple is a new one, and only once that server cannot
// return.
void Judge::judge_refusal(const Story& story, const Record& record) {
  const History::Wait wait{story.first_sent, story.ended};
  ++figures_[Count::kRefused];
  note_wait(story, "connections.refused", wait);
  if (!is_calm(story, record) || record.has_dead_claim(kFirstGroupPort + story.group, story.ended)) return;
  const bool follows_the_dead = death_of(story.previous_server, record) <= story.ended;
  ++figures_[follows_the_dead ? Count::kRefusedOnDeadTuple : Count::kRefusedCalm];
  if (!follows_the_dead) note_wait(story, "connections.refused_calm", wait);
  if (story.met_full_table || (follows_the_dead && (story.is_udp ? may_be_the_old_flow(story, record)
                                                                 : may_seem_cut_off(story, record))))
    return;
  ++figures_[Count::kRefusedNeedlessly];
  if (note_wrong(figures_.examples.back(), "refused in a calm", story, record, {Symptom::kRefused}))
    note_wait(story, "connections.refused_needlessly", wait);
}

// Returns whether the connection survived.
bool Judge::judge_fate(const Story& story, const Record& record) {
  const Time died =
      story.server == kNoServer ? death_of_unheard_server(story, record) : death_of(story.server, record);
  if (story.stream_errors > 0) {
    charge(Count::kBroken, std::nullopt, story, record, {});
  } else if (died <= story.ended) {
    judge_doomed(story, died, record);
  } else if (judge_overstay(story, record)) {
    return false;
  } else if (story.ending == Ending::kReset) {
    judge_reset(story, record);
  } else if (story.ending == Ending::kHung) {
    judge_hung(story, record);
  } else {
    return true;
  }
  return false;
}

void Judge::judge_doomed(const Story& story, Time died, const Record& record) {
  if (story.ending == Ending::kReset) {
    figures_.reset.add(story.ended - died);
    note_wait(story, "reset_ms", {died, story.ended});
  }
  if (story.ending == Ending::kHung) {
    charge(Count::kBlackholed, std::nullopt, story, record, {Symptom::kBlackholed});
  } else if (story.ended - died > record.grace() + kMostAnswerTime) {
    charge(Count::kBlackholed, excuse_reset(story, died + record.grace(), record), story, record,
           {.symptom = Symptom::kBlackholed, .waits = {{died, story.ended}}});
  }
}

// Returns whether the connection was left waiting behind an outage, with no excuse.
bool Judge::judge_overstay(const Story& story, const Record& record) {
  const std::optional<Overstay> overstay = overstay_of(story, record);
  if (!overstay) return false;
  const std::optional<Reason> excuse = excuse_reset(story, overstay->since, record);
  charge(Count::kBlackholed, excuse, story, record,
         {Symptom::kBlackholed, overstay->known_issue, {{overstay->since, story.ended}}});
  // A known issue must not hide what became of the connection.
  return !excuse && overstay->known_issue.empty();
}

void Judge::judge_reset(const Story& story, const Record& record) {
  const auto [ground, outage] = cause_of_reset(story, record);
  const auto young = [&](const Happening& fault) { return was_young_at(fault.at, story); };
  if (ground ? was_young_at(outage, story) : std::ranges::any_of(record.faults(), young)) {
    ++figures_[Count::kYoungLost];
  }
  if (!allows_reset(ground))
    return charge(Count::kBroken, std::nullopt, story, record, {Symptom::kReset, known_issue_of(ground)});
  figures_.reset.add(story.ended - outage);
  note_wait(story, "reset_ms", {outage, story.ended});
}

void Judge::judge_hung(const Story& story, const Record& record) {
  const bool was_cut_off = std::ranges::any_of(record.faults(), [&](const Happening& fault) {
    return fault.is_long() && separates(fault, story, record);
  });
  if (was_cut_off && !story.is_udp)
    return charge(Count::kBlackholed, std::nullopt, story, record, {Symptom::kBlackholed});
  // Only the byte that was stuck at the end can explain a hang.
  const bool is_stuck =
      story.trouble &&
      std::ranges::any_of(story.trouble->stalls, [](const Delivery& stall) { return stall.is_stuck; });
  charge(Count::kBroken, is_stuck ? lateness(story, record).excuse : std::nullopt, story, record, {});
}

void Judge::judge_survivor(const Story& story, const Record& record) {
  ++figures_[Count::kSurvived];
  if (story.moved) {
    ++figures_[Count::kMovedSurvived];
    figures_.added_delay.add(added_delay(story, record));
    if (story.trouble) {
      for (const History::Wait& wait : waits_of(story.trouble->stalls, story, record))
        note_wait(story, "added_delay_ms", wait);
    }
  } else if (is_bystander(story, record)) {
    figures_.bystander_delay.add(added_delay(story, record));
  }
  if (const Lateness late = lateness(story, record); late.is_late) {
    charge(Count::kLate, late.excuse, story, record, {.symptom = Symptom::kLate, .waits = late.waits});
    if (late.is_only_a_fin) ++figures_[Count::kLateFins];
  }
}

void Judge::charge(Count violation, std::optional<Reason> excuse, const Story& story, const Record& record,
                   const Sign& sign) {
  const auto note_waits = [&](std::string_view family, std::string_view name) {
    for (const History::Wait& wait : sign.waits) note_wait(story, fmt::format("{}.{}", family, name), wait);
  };
  // An excused hang is a delay without end.
  if (violation != Count::kBroken || excuse) ++figures_[missed_by(violation)];
  if (excuse) {
    ++figures_.excused[static_cast<size_t>(*excuse)];
    excuse_ = excuse;
    note_waits("excused", name_of(*excuse));
    return;
  }
  ++figures_[violation];
  if (!violation_ && (story.ending == Ending::kHung || !has_an_answer(story)))
    ++figures_[Count::kLeftHanging];
  violation_ = violation;
  const std::string_view name = name_of_violation(violation);
  if (note_wrong(figures_.examples[static_cast<size_t>(violation)], name, story, record, sign))
    note_waits("violations", name);
}

void Judge::note_wait(const Story& story, std::string_view figure, History::Wait wait) {
  if (!keep_history_) return;
  wait.conn = story.conn;
  wait.figure = figure;
  history_.waits.push_back(std::move(wait));
}

// Returns how many connections have now met that one of the scenario's known issues, or 0 if none fits.
uint64_t Judge::count_if_known(const Story& story, const Sign& sign) {
  const std::vector<KnownIssue>& issues = scenario_.known_issues;
  const auto found = std::ranges::find_if(issues, [&](const KnownIssue& issue) {
    const bool looks_alike = issue.symptom == Symptom::kRecognised ? issue.test == sign.known_issue
                                                                   : issue.symptom == sign.symptom;
    return looks_alike && issue.group.value_or(story.group) == story.group &&
           story.ended - zero_ >= from_ms(issue.from_ms) &&
           story.first_sent - zero_ <= from_ms(issue.until_ms);
  });
  if (found == issues.end()) return 0;
  figures_.known.resize(issues.size());
  return ++figures_.known[found - issues.begin()];
}

// Returns false for a known issue.
bool Judge::note_wrong(std::vector<std::string>& examples, std::string_view title, const Story& story,
                       const Record& record, const Sign& sign) {
  const uint64_t times_known = count_if_known(story, sign);
  // Known ones must leave room for the examples of others.
  if (times_known > 1 || examples.size() >= kExamplesOfEach) return times_known == 0;
  const std::string_view known = sign.known_issue;
  examples.push_back(fmt::format("{}: {}{}", title,
                                 describe(story, scenario_.traffic[story.group], record, zero_),
                                 known.empty() ? "" : fmt::format(" (known issue: {})", known)));
  return times_known == 0;
}

}  // namespace ff::lab
