// An exhaustive search of rule 15, for one 5-tuple, two hosts and two shards. README.md says how it models.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <string_view>
#include <vector>

namespace {

constexpr int kMostSeats = 5;
constexpr int kMostReplaced = 3;
constexpr int kHosts = 2;

enum Mutant : uint8_t {
  kNone,
  kOneShard,
  kNoFence,
  kFenceStays,
  kNoRecord,
  kOneRecord,
  kSilentHost,
  kRecordAtAnyEpoch,
  kRecordWhileBehind,
  kRecordPastDeposit,
  kListsOneShard,
  kOneMinimum,
  kLaterEpoch,
  kHomeDrops,
  kEarlyRelease,
  kEarlyLookup,
  kNoLookupFence,
  kNoRest,
};
constexpr std::array<std::string_view, kNoRest + 1> kMutants{
    "",
    "ONE_SHARD",            // A joint round needs only the shard that lookups go by.
    "NO_FENCE",             // A gate that records still admits rounds from before the move.
    "FENCE_STAYS",          // One that has settled still admits a round from before the hosts recorded.
    "NO_RECORD",            // A host is ready without recording its holds.
    "ONE_RECORD",           // One home's answer is enough for that.
    "SILENT_HOST",          // A step is written without one host's answer.
    "RECORD_AT_ANY_EPOCH",  // A host counts the answers of an epoch that a rebuild has passed.
    "RECORD_WHILE_BEHIND",  // A home that has left the record's epoch answers.
    "RECORD_PAST_DEPOSIT",  // So does one whose deposit speaks for the host.
    "LISTS_ONE_SHARD",      // In a rebuild a host lists by one map.
    "ONE_MINIMUM",          // A gate checks a round's epoch against one shard's minimum.
    "LATER_EPOCH",          // A joint round goes by the later of its two wins' revisions.
    "HOME_DROPS",           // A home drops a vote that its own map has in another shard.
    "EARLY_RELEASE",        // A host frees its old votes once it has switched.
    "EARLY_LOOKUP",         // Lookups go by the next map while hosts record.
    "NO_LOOKUP_FENCE",      // A host that has switched confirms a lookup by the old map.
    "NO_REST",              // The move settles while a confirmed lookup may still run.
};

struct Options {
  int copies = 3;
  int moves = 1;
  std::string
      plan;  // A letter for each seat that gets a new process: a, b in the first shard, x, y in the second.
  bool lookups = false;
  bool deposits = false;
  Mutant mutant = kNone;
};

// Staging changes nothing here, so it is left out.
enum Stage : uint8_t { kSettled, kJoint, kRecording, kSwitched, kStages };

struct Home {
  uint32_t epoch : 2;
  uint32_t caught_up : 1;
  uint32_t is_copied : 1;   // By the home that is catching up.
  uint32_t has_denied : 1;  // In the lookup.
  // These have a bit for each host.
  uint32_t votes : 2;
  uint32_t counted : 2;  // In that host's round, or its record.
  uint32_t withheld : 2;
  uint32_t deposited : 2;
  uint32_t unused : 19;
};

struct Host {
  uint32_t holds : 1;
  uint32_t step : 4;
  uint32_t has_recorded : 1;
  uint32_t first_minimum : 2;
  uint32_t second_minimum : 2;
  uint32_t asks : 1;      // The next is of its round or record that is under way.
  uint32_t revision : 2;  // Of the seats.
  uint32_t round_step : 4;
  uint32_t wins : 2;
  uint32_t current_to : 2;
  uint32_t unused : 11;

  int minimum(int shard) const { return shard == 0 ? first_minimum : second_minimum; }
};

struct State {
  std::array<Home, 2 * kMostSeats + kMostReplaced> homes;
  std::array<Host, kHosts> hosts;
  struct {
    uint32_t step : 4;
    uint32_t revision : 2;
    uint32_t copier : 4;  // The home, plus 1.
    uint32_t listed : 2;  // The hosts that it has read, or had spoken for.
    uint32_t copied : 2;  // Their votes, or its sources'.
    uint32_t looks : 1;
    uint32_t lookup_step : 4;
    uint32_t lookup_revision : 2;
    uint32_t is_confirmed : 1;
    uint32_t unused : 10;
  } all;
};

// States are kept as 64 bits of their hash, so a search of 10^8 misses one with a chance under 10^-3.
class Seen {
 public:
  bool add(const State& state) {
    if (size_ * 10 > slots_.size() * 7) grow();
    return insert(std::hash<std::string_view>()({reinterpret_cast<const char*>(&state), sizeof state}) | 1);
  }
  size_t size() const { return size_; }

 private:
  bool insert(uint64_t hash) {
    size_t at = (hash >> 8) & (slots_.size() - 1);
    for (; slots_[at] != 0; at = (at + 1) & (slots_.size() - 1)) {
      if (slots_[at] == hash) return false;
    }
    slots_[at] = hash;
    ++size_;
    return true;
  }
  void grow() {
    size_ = 0;
    for (const uint64_t hash : std::exchange(slots_, std::vector<uint64_t>(2 * slots_.size()))) {
      if (hash != 0) insert(hash);
    }
  }

  std::vector<uint64_t> slots_ = std::vector<uint64_t>(1024);
  size_t size_ = 0;
};

class Search {
 public:
  explicit Search(Options options) : options_(std::move(options)) {
    for (int home = 0; home < 2 * options_.copies; ++home)
      processes_.push_back({home / options_.copies, 0, -1});
    for (const char letter : options_.plan) {
      const int shard = letter >= 'x' ? 1 : 0;
      const int seat = letter - (shard == 1 ? 'x' : 'a');
      int last = shard * options_.copies + seat;
      while (processes_[last].successor >= 0) last = processes_[last].successor;
      processes_[last].successor = static_cast<int>(processes_.size());
      processes_.push_back({shard, static_cast<int>(processes_.size()) - 2 * options_.copies + 1, -1});
      named_seats_[shard] = std::max(named_seats_[shard], seat + 1);
    }
  }

  // False if a property can be broken.
  bool run() {
    State first{};
    for (int home = 0; home < homes(); ++home) {
      first.homes[home].epoch = processes_[home].since;
      first.homes[home].caught_up = processes_[home].since == 0;
    }
    reach(first);
    while (!stack_.empty() && !is_broken_) {
      const State state = stack_.back();
      stack_.pop_back();
      write_etcd(state);
      for (int host = 0; host < kHosts; ++host) step_host(state, host);
      for (int home = 0; home < homes(); ++home) {
        if (processes_[home].since <= state.all.revision) step_home(state, home);
      }
      if (options_.lookups && state.hosts[0].holds) look_up(state);
    }
    return !is_broken_;
  }
  size_t states() const { return seen_.size(); }
  // A tuple can open after the last move, and one that opened before the first can be there then.
  bool is_live() const { return opens_at_last_ && is_carried_; }

 private:
  struct Process {
    int shard;
    int since;
    int successor;
  };

  bool is(Mutant mutant) const { return options_.mutant == mutant; }
  int homes() const { return static_cast<int>(processes_.size()); }
  int majority() const { return options_.copies / 2 + 1; }
  int last_step() const { return options_.moves * kStages; }

  static int stage(int step) { return step % kStages; }
  static int old_shard(int step) { return step / kStages % 2; }
  static int leading(int step) { return old_shard(step) ^ static_cast<int>(stage(step) == kSwitched); }
  static bool has(int step, int shard) { return stage(step) != kSettled || shard == old_shard(step); }
  static int last_step_of(int wanted, int step) { return step - (step + kStages - wanted) % kStages; }

  int epoch(int shard, int revision) const {
    int newest = 0;
    for (const Process& process : processes_) {
      if (process.shard == shard && process.since <= revision) newest = std::max(newest, process.since);
    }
    return newest;
  }
  bool sits(int home, int revision) const {
    const Process& process = processes_[home];
    return process.since <= revision &&
           (process.successor < 0 || processes_[process.successor].since > revision);
  }
  bool votes_at(const State& state, int home, int shard, int revision) const {
    return processes_[home].shard == shard && sits(home, revision) && state.homes[home].caught_up &&
           state.homes[home].epoch == epoch(shard, revision);
  }
  int count(const State& state, auto&& test) const {
    return static_cast<int>(std::count_if(state.homes.begin(), state.homes.begin() + homes(), test));
  }

  // The seats that the plan does not name are alike.
  void reach(State state) {
    is_broken_ |=
        (state.hosts[0].holds && state.hosts[1].holds) ||
        (state.all.is_confirmed && count(state, [](Home home) { return home.has_denied; }) >= majority());
    for (int shard = 0; shard < 2; ++shard) {
      Home* first = &state.homes[static_cast<size_t>(shard) * options_.copies];
      std::ranges::sort(first + named_seats_[shard], first + options_.copies, {},
                        [](Home home) { return std::bit_cast<uint32_t>(home); });
    }
    if (seen_.add(state)) stack_.push_back(state);
  }

  void write_etcd(const State& state) {
    State next = state;
    if (next.all.revision++ < options_.plan.size()) reach(next);
    const int step = state.all.step;
    const auto is_ready = [&](const Host& host) {
      return host.step == step &&
             (stage(step) != kRecording || host.has_recorded || !host.holds || is(kNoRecord));
    };
    const bool lookup_may_run = stage(step) == kSwitched && state.all.is_confirmed && !is(kNoRest);
    if (step == last_step() || lookup_may_run) return;
    if (stage(step) != kSettled &&
        !((is_ready(state.hosts[0]) || is(kSilentHost)) && is_ready(state.hosts[1])))
      return;
    next = state;
    ++next.all.step;
    is_carried_ |= next.all.step == last_step() && state.hosts[0].has_recorded;
    reach(next);
  }

  void end_request(State& state, int host) const {
    for (int home = 0; home < homes(); ++home) state.homes[home].counted &= ~(1U << host);
    state.hosts[host].asks = state.hosts[host].revision = 0;
  }
  void end_round(State& state, int host) const {
    end_request(state, host);
    state.hosts[host].round_step = state.hosts[host].wins = state.hosts[host].current_to = 0;
  }

  void step_host(const State& state, int host) {
    const Host& own = state.hosts[host];
    if (own.step < state.all.step) {
      State next = state;
      next.hosts[host].step = own.step + 1;
      if (own.holds) end_request(next, host);
      if (stage(own.step + 1) == kRecording) next.hosts[host].has_recorded = false;
      reach(next);
    }
    release(state, host);
    if (options_.lookups && host != 0) return;
    own.holds ? record(state, host) : run_round(state, host);
  }

  // Rule 6. Votes only ever stand in the way, so the worst is that every copy of them goes at once. The floor
  // ends the host's round.
  void release(const State& state, int host) {
    const Host& own = state.hosts[host];
    State next = state;
    if (!own.holds) end_round(next, host);
    const auto may_go = [&](int home) {
      const int shard = processes_[home].shard;
      return !own.holds || !has(own.step, shard) ||
             (is(kEarlyRelease) && stage(own.step) == kSwitched && shard != leading(own.step));
    };
    for (int home = 0; home < homes(); ++home) {
      if (!may_go(home)) continue;
      next.homes[home].votes &= ~(1U << host);
      next.homes[home].deposited &= ~(1U << host);
      if (state.all.copier == home + 1) next.all.copied &= ~(1U << host);
    }
    reach(next);
  }

  // Has one more home answer, for the seats of any revision if this is the first. `on_quorum` then finishes.
  void ask(const State& state, int host, int shard, int needed, auto&& answers, auto&& on_quorum) {
    const Host& own = state.hosts[host];
    for (int revision = own.revision; revision <= (own.asks ? own.revision : state.all.revision);
         ++revision) {
      for (int home = 0; home < homes(); ++home) {
        if (processes_[home].shard != shard || !sits(home, revision) || !answers(home, revision)) continue;
        State next = state;
        next.homes[home].votes |= 1U << host;
        next.homes[home].counted |= 1U << host;
        next.hosts[host].asks = true;
        next.hosts[host].revision = revision;
        if (count(next, [&](Home one) { return (one.counted >> host & 1U) != 0; }) >= needed) {
          end_request(next, host);
          on_quorum(next.hosts[host], revision);
        }
        reach(next);
      }
    }
  }

  void run_round(const State& state, int host) {
    const Host& own = state.hosts[host];
    const bool has_begun = own.asks || own.wins > 0;
    if (has_begun && own.wins == (stage(own.round_step) == kSettled || is(kOneShard) ? 1 : 2))
      return admit(state, host);
    for (int step = own.round_step; step <= (has_begun ? own.round_step : state.all.step); ++step) {
      State begun = state;
      begun.hosts[host].round_step = step;
      const int shard = leading(step) ^ own.wins;
      const auto grants = [&](int home, int revision) {
        const Home& voter = state.homes[home];
        return votes_at(state, home, shard, revision) && (voter.votes & ~(1U << host)) == 0 &&
               (voter.withheld >> host & 1U) == 0;
      };
      ask(begun, host, shard, majority(), grants, [&](Host& winner, int revision) {
        const int other = winner.wins++ > 0 ? winner.current_to : revision;
        winner.current_to = is(kLaterEpoch) ? std::max(other, revision) : std::min(other, revision);
      });
    }
  }

  bool is_fenced(const Host& host, int step) const {
    if (is(kNoFence)) return false;
    return step + 1 < (is(kFenceStays) ? last_step_of(kRecording, host.step) : static_cast<int>(host.step));
  }

  bool accepts(const Host& host, int revision) const {
    const int first = leading(host.step);
    return revision >= host.minimum(first) &&
           (stage(host.step) == kSettled || is(kOneMinimum) || revision >= host.minimum(first ^ 1));
  }

  void admit(const State& state, int host) {
    const Host& own = state.hosts[host];
    if (is_fenced(own, own.round_step) || !accepts(own, own.current_to)) return;
    opens_at_last_ |= own.round_step == last_step();
    State next = state;
    end_round(next, host);
    next.hosts[host].holds = true;
    next.hosts[host].has_recorded = stage(own.step) == kRecording;  // Its list may have been made already.
    reach(next);
  }

  void record(const State& state, int host) {
    const Host& own = state.hosts[host];
    if (stage(own.step) != kRecording || own.has_recorded) return;
    const int shard = old_shard(own.step) ^ 1;
    const auto answers = [&](int home, int revision) {
      return (votes_at(state, home, shard, revision) ||
              (is(kRecordWhileBehind) && processes_[home].since <= revision)) &&
             ((state.homes[home].withheld >> host & 1U) == 0 || is(kRecordPastDeposit));
    };
    ask(state, host, shard, is(kOneRecord) ? 1 : majority(), answers, [&](Host& recorder, int revision) {
      recorder.has_recorded = epoch(shard, revision) >= recorder.minimum(shard) || is(kRecordAtAnyEpoch);
    });
  }

  void end_copy(State& state) const {
    for (int home = 0; home < homes(); ++home) state.homes[home].is_copied = false;
    state.all.copier = state.all.listed = state.all.copied = 0;
  }

  void step_home(const State& state, int home) {
    const Home& own = state.homes[home];
    const Process& process = processes_[home];
    for (int revision = own.epoch + 1; revision <= state.all.revision; ++revision) {
      if (epoch(process.shard, revision) != revision) continue;
      State next = state;
      next.homes[home].epoch = revision;
      if (state.all.copier == home + 1) end_copy(next);
      reach(next);
    }
    if (is(kHomeDrops)) {  // It may be at any earlier step.
      State next = state;
      if (!has(0, process.shard) || (state.all.step >= kStages)) next.homes[home].votes = 0;
      reach(next);
    }
    // A ledger is a deposit for both hosts.
    for (int host = 0; host < kHosts && options_.deposits && own.caught_up && process.successor >= 0;
         ++host) {
      if ((own.withheld >> host & 1U) != 0) continue;
      State next = state;
      next.homes[home].withheld |= 1U << host;
      next.homes[home].deposited |= own.votes & 1U << host;
      reach(next);
    }
    if (!own.caught_up && sits(home, own.epoch) && (state.all.copier == 0 || state.all.copier == home + 1)) {
      if (state.all.listed == 0) catch_up(state, home);
      if (!options_.lookups && count(state, [](Home one) { return one.is_copied; }) == 0)
        rebuild(state, home);
    }
  }

  void take_copy(State next, int home, uint32_t votes) {
    next.all.copier = home + 1;
    next.all.copied |= votes;
    if (next.all.listed == 3 ||
        count(next, [](Home one) { return one.is_copied; }) > options_.copies - majority()) {
      next.homes[home].caught_up = true;
      next.homes[home].votes |= next.all.copied;
      end_copy(next);
    }
    reach(next);
  }

  // Rule 8.
  void catch_up(const State& state, int home) {
    for (int source = 0; source < homes(); ++source) {
      if (!votes_at(state, source, processes_[home].shard, state.homes[home].epoch)) continue;
      State next = state;
      next.homes[source].is_copied = true;
      take_copy(next, home, state.homes[source].votes);
    }
  }

  // Rule 9.
  void rebuild(const State& state, int home) {
    const int shard = processes_[home].shard;
    const int own_epoch = state.homes[home].epoch;
    const Home& last =
        state.homes[std::ranges::find(processes_, home, &Process::successor) - processes_.begin()];
    for (int host = 0; host < kHosts; ++host) {
      State next = state;
      next.all.listed |= 1U << host;
      if ((last.withheld >> host & 1U) != 0) take_copy(next, home, last.deposited & 1U << host);
      Host& lister = next.hosts[host];
      if (own_epoch < lister.minimum(shard)) continue;
      shard == 0 ? void(lister.first_minimum = own_epoch) : void(lister.second_minimum = own_epoch);
      const bool lists = is(kListsOneShard) ? leading(lister.step) == shard : has(lister.step, shard);
      take_copy(next, home, static_cast<uint32_t>(lists && lister.holds) << host);
    }
  }

  // Rule 7. The other host is the one that confirms, since the holder would give its route.
  void look_up(const State& state) {
    State next = state;
    if (!state.all.looks) {
      next.all.looks = true;
      for (int step = 0; step <= state.all.step; ++step) {
        next.all.lookup_step = step;
        for (int revision = 0; revision <= state.all.revision; ++revision)
          next.all.lookup_revision = revision, reach(next);
      }
      return;
    }
    const int step = state.all.lookup_step;
    const int shard = is(kEarlyLookup) && stage(step) == kRecording ? old_shard(step) ^ 1 : leading(step);
    next.all.is_confirmed |= step >= last_step_of(kSwitched, state.hosts[1].step) || is(kNoLookupFence);
    reach(next);
    for (int home = 0; home < homes(); ++home) {
      if (!votes_at(state, home, shard, state.all.lookup_revision) || state.homes[home].votes != 0) continue;
      next = state;
      next.homes[home].has_denied = true;
      reach(next);
    }
  }

  const Options options_;
  std::vector<Process> processes_;
  std::array<int, 2> named_seats_{};
  Seen seen_;
  std::vector<State> stack_;
  bool is_broken_ = false;
  bool opens_at_last_ = false;
  bool is_carried_ = false;
};

}  // namespace

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  CLI::App app("Searches the moves of a network between two shards");
  Options options;
  std::string mutant;
  app.add_option("--copies", options.copies)->check(CLI::Range(3, kMostSeats));
  app.add_option("--moves", options.moves)->check(CLI::Range(1, 3));
  app.add_option("--plan", options.plan)->check([](const std::string& plan) {
    return plan.size() <= kMostReplaced && plan.find_first_not_of("abcxyz") == std::string::npos
               ? ""
               : "not a plan";
  });
  app.add_flag("--lookups", options.lookups);
  app.add_flag("--deposits", options.deposits);
  app.add_option("--mutant", mutant)
      ->check(CLI::IsMember(std::vector<std::string>(kMutants.begin(), kMutants.end())));
  CLI11_PARSE(app, argc, argv);
  options.mutant = static_cast<Mutant>(std::ranges::find(kMutants, mutant) - kMutants.begin());

  Search search(options);
  const bool is_safe = search.run();
  fmt::print("{}, {} states\n", !is_safe ? "broken" : search.is_live() ? "safe" : "stuck", search.states());
  return !is_safe ? 1 : search.is_live() ? 0 : 2;
}
