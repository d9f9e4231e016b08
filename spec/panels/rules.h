// Every step that can follow a state. The rules' numbers are those of README.md and
// docs/internals/protocol.md.
#pragma once

#include "plans.h"
#include "state.h"

namespace ff::spec {

template <typename Emit>
class Rules {
 public:
  Rules(const Plan& plan, const State& state, Emit& emit) : plan_(plan), now_(state), emit_(emit) {}

  void all() {
    write();
    for (int host = 0; host < kHosts; ++host) {
      round(host);
      gate(host);
    }
    for (int site = 0; site < options.sites; ++site) {
      adopt(site);
      if (!config_of(site).votes(site)) continue;
      copy(site);
      if (options.rebuilds) rebuild(site);
      if (options.ledgers) recall(site);
      if (options.deposits) deposit(site);
    }
    if (options.lookups) look_up();
  }

 private:
  static int letter(int site) { return 'A' + site; }
  static int name(int host) { return 'X' + host; }
  const Config& config(int epoch) const { return plan_.configs[epoch]; }
  const Config& config_of(int site) const { return config(now_.homes[site].epoch); }
  bool is_outsider(int site) const { return !config_of(site).votes(site); }

  template <typename Test>
  int count_voters(int epoch, Test test) const {
    int count = 0;
    for (int site = 0; site < options.sites; ++site)
      count += config(epoch).votes(site) && test(now_.homes[site]);
    return count;
  }

  // A vote that a release covers may be dropped at any moment, and blocks less once it is. So it goes at
  // once.
  void emit(State next, Step step) {
    for (int host = 0; host < kHosts; ++host) {
      Host& it = next.hosts[host];
      if (it.ballot <= it.floor || it.epoch < it.minimum || next.owner == host) it.end_round();
      for (int site = 0; site < options.sites; ++site) {
        if (next.homes[site].vote(host) <= it.floor) next.homes[site].set(host, 0);
      }
    }
    sort_sites(next, plan_.alike);
    emit_(next, step);
  }

  void stop_voting(Home& home, int site) const {
    if (home.ready && options.ledgers) {
      home.ledger_line = config(home.epoch).line[site] + 1;
      home.ledger_x = home.x;
      home.ledger_y = home.y;
    }
    home.ready = home.x = home.y = home.whole = home.withholds = 0;
  }

  static void become_ready(Home& home) {
    home.ready = 1;
    home.copied = home.listed = home.ledger_line = home.ledger_x = home.ledger_y = 0;
  }

  // Rule 11. The write is conditional on the epoch, so reports from that epoch are true however late they
  // are.
  bool may_write(const Write& write) const {
    const int epoch = now_.newest;
    if (write.kind == Kind::kGrow) {
      const int settled =
          count_voters(epoch, [&](const Home& home) { return home.ready && home.epoch == epoch; });
      return settled >= quorum(config(epoch).size) || broken(kGrowUnsettled);
    }
    if (write.kind != Kind::kStrike || broken(kStrikeAtOnce)) return true;
    const int whole = count_voters(epoch + 1, [&](const Home& home) {
      return broken(kStaleWhole) ? home.whole > 0 : home.whole == epoch + 1;
    });
    return whole >= quorum(config(epoch + 1).size) - broken(kStrikeOnFew);
  }

  void write() {
    if (now_.newest == plan_.writes.size()) return;
    const Write& write = plan_.writes[now_.newest];
    if (!may_write(write)) return;
    State next = now_;
    ++next.newest;
    if (write.kind == Kind::kRestart) {
      Home& home = next.homes[write.leaves];
      stop_voting(home, write.leaves);
      home.copied = home.listed = home.doubts = 0;
      home.epoch = next.newest;
    }
    emit(next, {"etcd takes write {} of the plan", static_cast<int>(next.newest)});
  }

  // Rule 1. A home may skip epochs. One in which it has no vote gives it nothing to do, except in a mutant.
  void adopt(int site) {
    for (int epoch = now_.homes[site].epoch + 1; epoch <= static_cast<int>(now_.newest); ++epoch) {
      State next = now_;
      Home& home = next.homes[site];
      const Config& before = config_of(site);
      const Config& after = config(epoch);
      if (!after.votes(site) && !broken(kOutsiderGrants) && !broken(kOutsiderAnswers) &&
          !broken(kOutsiderIsSource))
        continue;
      const bool goes_on = before.votes(site) && after.votes(site) &&
                           (before.line[site] == after.line[site] || broken(kSkipsItsAbsence));
      if (!goes_on) stop_voting(home, site);
      if (!goes_on && after.votes(site) && broken(kNoCatchUp)) become_ready(home);
      home.epoch = epoch;
      home.doubts &= epoch != now_.newest;
      home.copied = home.listed = 0;
      if (!broken(kStaleWhole)) home.whole = 0;
      emit(next, {"{:c} adopts epoch {}", letter(site), epoch});
    }
  }

  // Rule 3. A new round, with any ballot and any epoch that has existed, may replace the last at any time. It
  // begins with its first grant. A lookup's answers do not depend on votes for a host that does not own the
  // tuple.
  void round(int host) {
    if (static_cast<int>(now_.owner) == host || (options.lookups && host == 1)) return;
    const Host& it = now_.hosts[host];
    for (int site = 0; site < options.sites; ++site) {
      if (it.ballot != 0 && !it.won) grant(host, it, site);
      for (int ballot = it.floor + 1; ballot <= std::max(options.ballots, 1); ++ballot) {
        Host fresh = it;
        fresh.end_round();
        fresh.ballot = ballot;
        fresh.epoch = now_.homes[site].epoch;
        grant(host, fresh, site);
      }
    }
  }

  void grant(int host, const Host& it, int site) {
    const Home& home = now_.homes[site];
    const bool may_vote = home.ready || (broken(kOutsiderGrants) && is_outsider(site));
    if (!may_vote || (home.epoch != it.epoch && !broken(kPanelKeepsEpoch)) || (it.granted & bit(site)) != 0)
      return;
    if (home.vote(1 - host) != 0 || (host == 0 && home.withholds)) return;
    State next = now_;
    Host& round = next.hosts[host] = it;
    next.homes[site].add(host, it.ballot);
    round.granted |= bit(site);
    const int size = config(broken(kCountByNewestSize) ? now_.newest : it.epoch).size;
    if (std::popcount<Sites>(round.granted) >= quorum(size)) {
      round.won = 1;
      round.granted = 0;
    }
    emit(next, {round.won ? "{:c} grants {:c}'s round of epoch {}, which wins"
                          : "{:c} grants {:c}'s round of epoch {}",
                letter(site), name(host), static_cast<int>(it.epoch)});
  }

  // Rules 4 to 6.
  void gate(int host) {
    const Host& it = now_.hosts[host];
    if (static_cast<int>(now_.owner) == host) return;
    if (it.won) {
      State next = now_;
      next.owner = host;
      emit(next, {"{:c} admits the first packet", name(host), 0, 0,
                  now_.owner != kNobody ? "a second host" : nullptr});
    }
    if (static_cast<int>(it.floor) < options.ballots) {
      State next = now_;
      ++next.hosts[host].floor;
      emit(next, {"{:c} releases up to ballot {}", name(host), static_cast<int>(next.hosts[host].floor)});
    }
  }

  // Rule 8. A home that has caught up copies in order to grow whole, and is then a witness itself.
  void copy(int site) {
    const Home& home = now_.homes[site];
    const bool strike_may_follow = !broken(kStrikeAtOnce) && std::ranges::any_of(plan_.writes, [](Write one) {
      return one.kind == Kind::kStrike;
    });
    if (home.listed != 0 || (home.ready && (home.whole == home.epoch + 1 || !strike_may_follow))) return;
    if (std::popcount<Sites>(home.copied) + static_cast<int>(home.ready) >= witnesses(config_of(site).size)) {
      State next = now_;
      become_ready(next.homes[site]);
      next.homes[site].whole = strike_may_follow ? home.epoch + 1 : 0;
      return emit(next, {"{:c} has copied the witnesses, and is whole", letter(site)});
    }
    const auto is_copying = [](const Home& other) { return other.copied != 0; };
    if (home.copied == 0 && std::ranges::count_if(now_.homes, is_copying) >= options.copiers) return;
    for (int from = 0; from < options.sites; ++from) {
      const Home& source = now_.homes[from];
      const bool may_give = source.ready || (broken(kOutsiderIsSource) && is_outsider(from));
      if (from == site || !may_give || source.epoch != home.epoch || (home.copied & bit(from)) != 0) continue;
      State next = now_;
      for (int host = 0; host < kHosts; ++host) next.homes[site].add(host, source.vote(host));
      next.homes[site].copied |= bit(from);
      emit(next, {"{:c} copies {:c}", letter(site), letter(from)});
    }
  }

  // Rule 9.
  void rebuild(int site) {
    const Home& home = now_.homes[site];
    if (home.ready || home.copied != 0) return;
    for (int host = 0; host < kHosts; ++host) {
      if ((home.listed & bit(host)) != 0) continue;
      State next = now_;
      Host& it = next.hosts[host];
      it.minimum = std::max<int>(it.minimum, home.epoch);
      if (static_cast<int>(now_.owner) == host) next.homes[site].add(host, it.floor + 1);
      next.homes[site].listed |= bit(host);
      emit(next, {"{:c} lists its tuples for {:c}", name(host), letter(site)});
      if (host == 0 || home.deposit_tenure == 0 || home.deposit_tenure != config_of(site).previous[site] + 1)
        continue;
      next.homes[site].add(0, home.deposit_x);
      next.homes[site].listed |= bit(0);
      emit(next, {"Y lists its tuples for {:c}, and a deposit stands in for X's", letter(site)});
    }
    const int adopters =
        count_voters(home.epoch, [&](const Home& other) { return other.epoch >= home.epoch; });
    if (home.listed != bit(kHosts) - 1 || adopters < quorum(config_of(site).size)) return;
    State next = now_;
    become_ready(next.homes[site]);
    for (int other = 0; other < options.sites && options.lookups && !options.unaware; ++other) {
      Home& old = next.homes[other];
      const bool is_replaced = !config_of(site).votes(other) || config_of(site).line[other] > old.epoch;
      old.doubts |= old.epoch < home.epoch && is_replaced;
    }
    emit(next, {"{:c} has rebuilt", letter(site)});
  }

  // The ledger is witness enough, if its site has had the vote ever since it was written.
  void recall(int site) {
    const Home& home = now_.homes[site];
    if (home.ready || home.ledger_line == 0 || home.copied != 0 || home.listed != 0) return;
    if (home.ledger_line != config_of(site).line[site] + 1 && !broken(kOldLedger)) return;
    State next = now_;
    next.homes[site].add(0, home.ledger_x);
    next.homes[site].add(1, home.ledger_y);
    become_ready(next.homes[site]);
    emit(next, {"{:c} reads its ledger", letter(site)});
  }

  // Only a site whose process is yet to be replaced makes one, since no other deposit is ever read.
  void deposit(int site) {
    const Home& home = now_.homes[site];
    const bool may_be_read =
        std::any_of(plan_.writes.begin() + home.epoch, plan_.writes.end(), [&](Write write) {
          return write.kind == Kind::kRestart ? write.leaves == site : write.joins == site;
        });
    if (!home.ready || !may_be_read || home.epoch < now_.hosts[1].minimum) return;
    State next = now_;
    Home& maker = next.homes[site];
    maker.deposit_tenure = config_of(site).tenure[site] + 1;
    maker.deposit_x = home.x;
    maker.withholds = 1;
    emit(next, {"{:c} deposits its votes for X", letter(site)});
  }

  // Rule 7. A lookup that names the owner resets nobody, so only the other answers are kept.
  void look_up() {
    if (now_.owner == kNobody) return;
    for (int site = 0; site < options.sites; ++site) {
      const Home& home = now_.homes[site];
      const bool counts = (home.ready && !home.doubts) || (broken(kOutsiderAnswers) && is_outsider(site));
      const bool is_of_its_epoch = now_.denied == 0 || home.epoch == now_.lookup_epoch;
      if (!counts || !is_of_its_epoch || home.vote(now_.owner) != 0 || (now_.denied & bit(site)) != 0)
        continue;
      State next = now_;
      next.lookup_epoch = home.epoch;
      next.denied |= bit(site);
      const bool resets = std::popcount<Sites>(next.denied) >= quorum(config_of(site).size);
      emit(next, {"{:c} answers a lookup of epoch {}, without the owner", letter(site),
                  static_cast<int>(home.epoch), 0, resets ? "a wrong reset" : nullptr});
    }
  }

  const Plan& plan_;
  const State& now_;
  Emit& emit_;
};

template <typename Emit>
void each_step(const Plan& plan, const State& state, Emit emit) {
  Rules<Emit>(plan, state, emit).all();
}

}  // namespace ff::spec
