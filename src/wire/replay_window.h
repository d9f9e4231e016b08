// Remembers which of a sender's recent sequence numbers have come, so that each is accepted once.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "wire/archive.h"

namespace ff {

class ReplayWindow {
 public:
  ReplayWindow() = default;
  // The numbers below `first` count as seen.
  explicit ReplayWindow(uint64_t first) : newest_word_(first / kBits) {
    seen_.fill(~uint64_t{0});
    seen_[newest_word_ % kWords] = (uint64_t{1} << (first % kBits)) - 1;
  }

  bool is_too_old(uint64_t sequence) const { return sequence / kBits + kWords <= newest_word_; }
  // After the highest number that has come.
  uint64_t next() const { return newest_word_ * kBits + std::bit_width(seen_[newest_word_ % kWords]); }

  // False for a repeat, and for a number so old that it might be one.
  bool accept(uint64_t sequence) {
    const uint64_t word = sequence / kBits;
    if (is_too_old(sequence)) return false;
    for (uint64_t fresh = std::min(word - std::min(word, newest_word_), kWords); fresh > 0; --fresh) {
      seen_[(newest_word_ + fresh) % kWords] = 0;
    }
    newest_word_ = std::max(newest_word_, word);
    const uint64_t bit = uint64_t{1} << (sequence % kBits);
    uint64_t& seen = seen_[word % kWords];
    if ((seen & bit) != 0) return false;
    seen |= bit;
    return true;
  }

  // Only the newest numbers are carried; all before them count as seen.
  void serialize(Archive& archive) {
    if (archive.loading()) seen_.fill(~uint64_t{0});
    archive(newest_word_);
    for (uint64_t age = 0; age < kWordsCarried; ++age) archive(seen_[(newest_word_ - age) % kWords]);
  }

 private:
  static constexpr uint64_t kWordsCarried = 4;
  static constexpr uint64_t kBits = 64;
  static constexpr uint64_t kWords = 128;

  std::array<uint64_t, kWords> seen_{};
  uint64_t newest_word_ = 0;
};

}  // namespace ff
