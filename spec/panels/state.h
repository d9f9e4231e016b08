// One state of the search, packed so that hundreds of millions fit in memory. Votes are ballots, and 0 is
// none. `whole`, `ledger_line` and `deposit_tenure` are epochs plus one.
#pragma once

#include <algorithm>
#include <bit>
#include <cstring>
#include <vector>

#include "options.h"

namespace ff::spec {

struct [[gnu::packed]] Home {
  uint64_t epoch : 3;
  uint64_t ready : 1;  // It has a vote in that epoch's panel, and has caught up.
  uint64_t x : 2;
  uint64_t y : 2;
  uint64_t whole : 3;
  uint64_t copied : kMostSites;
  uint64_t listed : kHosts;
  uint64_t doubts : 1;  // A rebuild has passed it over, and it has yet to read as far in etcd as the others.
  // A ready home's ledger is its table, so these are set only as it stops being one.
  uint64_t ledger_line : 3;
  uint64_t ledger_x : 2;
  uint64_t ledger_y : 2;
  uint64_t deposit_tenure : 3;
  uint64_t deposit_x : 2;
  uint64_t withholds : 1;  // This process has made the deposit, and grants X nothing.
  uint64_t unused : 6;

  int vote(int host) const { return host == 0 ? x : y; }
  void set(int host, int ballot) { host == 0 ? x = ballot : y = ballot; }
  void add(int host, int ballot) { set(host, std::max(vote(host), ballot)); }
};

struct [[gnu::packed]] Host {
  uint32_t floor : 2;
  uint32_t minimum : 3;
  uint32_t ballot : 2;  // This and the rest are of the round for this host, if there is one.
  uint32_t epoch : 3;
  uint32_t granted : kMostSites;
  uint32_t won : 1;
  uint32_t unused : 6;

  void end_round() { ballot = epoch = granted = won = 0; }
};

struct [[gnu::packed]] State {
  std::array<Home, kMostSites> homes;
  std::array<Host, kHosts> hosts;
  uint32_t newest : 3;
  uint32_t owner : 2;  // The host that the connection's first packet has reached. It holds the tuple.
  uint32_t lookup_epoch : 3;
  uint32_t denied : kMostSites;  // The homes that have answered the lookup, and not named the owner.
  uint32_t unused : 9;
};
static_assert(sizeof(State) == 44);

struct Step {
  const char* format;  // Of up to three numbers; {:c} shows one as a letter.
  int a = 0;
  int b = 0;
  int c = 0;
  const char* violation = nullptr;
};

// States that differ only in the order of like sites are stored as one.
inline void swap_sites(State& state, int a, int b) {
  const auto swapped = [&](Sites sites) {
    return ((sites >> a ^ sites >> b) & 1) != 0 ? sites ^ bit(a) ^ bit(b) : sites;
  };
  std::swap(state.homes[a], state.homes[b]);
  for (Home& home : state.homes) home.copied = swapped(home.copied);
  for (Host& host : state.hosts) host.granted = swapped(host.granted);
  state.denied = swapped(state.denied);
}

inline void sort_sites(State& state, const std::vector<int>& alike) {
  const auto key = [&](int site) {
    Home home = state.homes[site];
    home.copied = std::popcount<Sites>(home.copied);
    uint64_t bits = 0;
    std::memcpy(&bits, &home, sizeof home);
    for (const Host& host : state.hosts) bits = bits << 1 | (host.granted >> site & 1);
    int copiers = 0;
    for (const Home& other : state.homes) copiers += other.copied >> site & 1;
    return (bits << 1 | (state.denied >> site & 1)) << 3 | copiers;
  };
  for (size_t sorted = 1; sorted < alike.size(); ++sorted) {
    for (size_t at = sorted; at > 0 && key(alike[at - 1]) > key(alike[at]); --at)
      swap_sites(state, alike[at - 1], alike[at]);
  }
}

}  // namespace ff::spec
