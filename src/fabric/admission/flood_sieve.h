// A packet that has no route costs a forwarder's thread microseconds, and a flood brings more of them than it
// has time for. A full queue would drop the players' packets with the rest. So such packets are sorted into
// classes by what speaks for their sender, and each class has a budget: a flood uses up only those that it
// falls into. The budgets are set by flood_guard.h. This file compiles for the kernel too.
#pragma once

#include "hashing/mix.h"
#include "packet/parse.h"
#include "table/shared_slots.h"

namespace ff {

// An IPv4 /16 or an IPv6 /32. One forwarder of many sees too few clients to learn smaller ones.
// IPv6 ones are hashed into the upper half, so that none passes for an IPv4 one.
using Network = uint32_t;
constexpr Network kNetworks = 1 << 18;

// Of the client.
inline Network network_of(const SlotKey& key) {
  const bool is_v4 = key.words[0] == 0 && static_cast<uint32_t>(key.words[1]) == 0xffff0000;
  if (is_v4) return static_cast<uint16_t>(key.words[1] >> 32);
  return remix(static_cast<uint32_t>(key.words[0])) % kNetworks | kNetworks / 2;
}

struct NetworkSet {
  bool has(Network network) const { return (bits[network / 8] >> network % 8 & 1) != 0; }
  void add(Network network) { bits[network / 8] |= 1U << network % 8; }

  std::array<uint8_t, kNetworks / 8> bits;
};

// The tuples that have lately been shed. A real client sends again, and most floods do not. A row has the
// tags of its last four, so at a million a second 98 in 100 are kept for the second that TCP waits.
struct ShedTuples {
  static constexpr uint32_t kRows = 1 << 20;

  static uint32_t row_of(uint64_t hash) { return hash % kRows; }
  static uint64_t tag_of(uint64_t hash) { return std::max<uint64_t>(hash >> 48, 1); }

  bool has(uint64_t hash) const {
    constexpr uint64_t kOnes = 0x0001000100010001;
    const uint64_t differences = load_once(tags) ^ tag_of(hash) * kOnes;
    return ((differences - kOnes) & ~differences & kOnes << 15) != 0;
  }
  void add(uint64_t hash) { store_once(tags, load_once(tags) << 16 | tag_of(hash)); }

  uint64_t tags;
};

// When it is all zeros, it passes everything.
struct FloodSieve {
  // A datagram may prove to open a flow, which costs far more. It is then sifted again, as a kNewFlow.
  enum Kind : uint8_t { kSyn, kSegment, kDatagram, kOddPacket, kNewFlow, kKinds };

  // A class is a sum of these. Its network is quiet if few such packets come from there.
  static constexpr uint32_t kAgain = 1;
  static constexpr uint32_t kQuiet = 2;
  static constexpr uint32_t kKnownElsewhere = 4;
  static constexpr uint32_t kFamiliar = 8;
  static constexpr uint32_t kClasses = 16;

  struct alignas(64) Budget {
    bool take() {
      if (const uint64_t most = load_once(allowed); most != 0 && load_once(passed) >= most) return false;
      count(passed);
      return true;
    }

    uint64_t passed;
    uint64_t allowed;  // 0 for any number.
  };
  struct alignas(64) Shed {
    std::array<uint64_t, kKinds> packets;
  };

  static Kind kind_of(const SlotKey& key, uint8_t tcp_flags) {
    if (key.protocol != static_cast<uint8_t>(Protocol::kTcp)) return kDatagram;
    return (tcp_flags & (tcp::kSyn | tcp::kAck | tcp::kRst)) == tcp::kSyn ? kSyn : kSegment;
  }

  // Only the kernel's cores count at the same time.
  static void count(uint64_t& counter) {
#ifdef __bpf__
    __sync_fetch_and_add(&counter, 1);
#else
    ++counter;
#endif
  }

  bool is_quiet(Kind kind, Network network) const { return debt_of(kind, network) <= kQuietDebt; }

  // For a packet that has come.
  void charge(Kind kind, Network network) {
    if (const uint32_t debt = debt_of(kind, network) + kPacketDebt; debt <= kMostDebt)
      store_once<uint16_t>(paid_at[kind % kNewFlow][network % kAccounts], load_once(now) + debt);
  }

  // `find_row()` gives the ShedTuples for the tuple's `hash`. A packet that does not pass is counted.
  template <typename FindRow>
  bool passes(Kind kind, Network network, uint64_t hash, FindRow find_row, uint32_t core) {
    const Kind came_as = kind == kNewFlow ? kDatagram : kind;
    uint32_t rank = is_quiet(came_as, network) ? kQuiet : 0;
    if (familiar.has(network) || (kind >= kDatagram && familiar_by_udp.has(network))) {
      rank |= kFamiliar;
    } else if (known_elsewhere.has(network)) {
      rank |= kKnownElsewhere;
    }
    if (budgets[kind][rank].take()) return true;
    ShedTuples* row = find_row();
    if (row == nullptr) return true;
    if (!row->has(hash)) {
      row->add(hash);
    } else if (budgets[kind][rank | kAgain].take()) {
      return true;
    }
    count(shed[core % shed.size()].packets[kind]);
    return false;
  }

  uint32_t now;  // In SlotTime, as the thread last said.
  std::array<std::array<Budget, kClasses>, kKinds> budgets;
  std::array<Shed, 32> shed;
  NetworkSet familiar;
  NetworkSet familiar_by_udp;
  NetworkSet known_elsewhere;
  // Each packet puts its network some ticks into debt. It is quiet up to 15 a second, or 16 at once.
  static constexpr Network kAccounts = 1 << 16;
  std::array<std::array<uint16_t, kAccounts>, kNewFlow> paid_at;

 private:
  static constexpr uint32_t kPacketDebt = 4;
  static constexpr uint32_t kQuietDebt = 16 * kPacketDebt;
  static constexpr uint32_t kMostDebt = 24 * kPacketDebt;

  uint32_t debt_of(Kind kind, Network network) const {
    const uint16_t debt = load_once(paid_at[kind % kNewFlow][network % kAccounts]) - load_once(now);
    return debt <= kMostDebt ? debt : 0;
  }
};

// The services' addresses, as hashes. The kernel sheds nothing that goes to another.
struct GuardedAddresses {
  bool has(const SlotKey& key) const {
    const uint64_t hash = hash_of(key);
    for (uint32_t step = 0; step < kSlotChoices; ++step) {
      const uint64_t found = load_once(hashes[place_of(hash, step)]);
      if (found == hash || found == 0) return found != 0;
    }
    return false;
  }
  void add(const SlotKey& key) {
    for (uint32_t step = 0; step < kSlotChoices && !has(key); ++step) {
      if (uint64_t& place = hashes[place_of(hash_of(key), step)]; place == 0) store_once(place, hash_of(key));
    }
  }

  static uint64_t hash_of(const SlotKey& key) {
    const uint64_t high = key.words[2] * 0xbf58476d1ce4e5b9;
    return (__builtin_bswap64(key.words[3]) ^ high ^ high >> 32) * 0x9e3779b97f4a7c15;
  }
  static uint16_t place_of(uint64_t hash, uint32_t step) { return (hash >> 48) + step; }

  std::array<uint64_t, size_t{1} << 16> hashes;
};

}  // namespace ff
