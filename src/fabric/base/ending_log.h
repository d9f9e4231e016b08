// The connections that a node has lately ended or refused, and why.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "fabric/base/counters.h"
#include "membership/ids.h"
#include "packet/flow.h"
#include "packet/time.h"
#include "wire/archive.h"

namespace ff {

struct Ending {
  Flow flow;
  Counter cause{};              // See name_of(): a reset's proof, or a refusal's reason.
  NodeId host = NodeId::kNone;  // The one that had the connection, if that is known.
  uint32_t isn = 0;             // Of a refused SYN.
  Time at{};                    // On the node's own clock.
  Time last_told_at{};
};

inline CounterName name_of(const Ending& ending) { return kCounterNames[static_cast<size_t>(ending.cause)]; }

class EndingLog {
 public:
  static constexpr size_t kCapacity = 65536;

  enum class News : uint8_t {
    kNone,   // The client is only being told again.
    kCause,  // It is being told again, and for another cause.
    kClient,
  };

  // A client that is told again and again has one entry for each cause, however these alternate.
  News add(Ending ending) {
    ending.last_told_at = ending.at;
    std::optional<uint64_t> place = continued_by(ending, newest_, absl::HashOf(ending.flow));
    const News news = place ? News::kCause : News::kClient;
    if (place && entry(*place).cause != ending.cause)
      place = continued_by(ending, other_causes_, hash_with_cause(ending));
    if (!place) {
      append(ending);
      return news;
    }
    entry(*place).last_told_at = ending.at;
    index(*place);
    return News::kNone;
  }

  bool has_told_since(const Flow& flow, Time since) const {
    const auto place = newest_.find(absl::HashOf(flow));
    return place != newest_.end() && entries_[place->second - dropped_].last_told_at > since;
  }

  // The oldest first.
  const std::deque<Ending>& entries() const { return entries_; }

  // Appends up to `most` entries that no call has given yet. Returns how many the log has dropped unread.
  uint64_t read_on(std::vector<Ending>& fresh, size_t most) const {
    const uint64_t missed = std::max(read_, dropped_) - read_;
    for (read_ += missed; read_ < end() && most > 0; --most) fresh.push_back(entries_[read_++ - dropped_]);
    return missed;
  }
  uint64_t unread() const { return end() - read_; }
  void leave_unread(uint64_t count) const { read_ = end() - std::min(count, end()); }

  // Carries up to `most` entries that the successor lacks. When saving, true if it then has all.
  bool carry_some(Archive& archive, size_t most) {
    std::vector<Ending> some;
    if (!archive.loading()) {
      for (carried_ = std::max(carried_, dropped_); carried_ < end() && some.size() < most; ++carried_)
        some.push_back(entries_[carried_ - dropped_]);
    }
    const std::vector<std::optional<Counter>> causes = carry_counter_names(archive);
    archive(some);
    if (!archive.loading()) return carried_ == end();
    for (Ending& ending : some) {
      const std::optional<Counter> cause = causes.at(static_cast<size_t>(ending.cause));
      if (!cause) continue;
      ending.cause = *cause;
      append(ending);
    }
    return false;
  }
  void forget_successor() { carried_ = 0; }

 private:
  // Entries' numbers, counted from the first ever. By hash, so that it is small and grows quickly.
  using Places = absl::flat_hash_map<size_t, uint64_t>;

  static constexpr Duration kSameClientWithin = 5s;

  uint64_t end() const { return dropped_ + entries_.size(); }
  Ending& entry(uint64_t place) { return entries_[place - dropped_]; }
  static size_t hash_with_cause(const Ending& ending) { return absl::HashOf(ending.flow, ending.cause); }

  std::optional<uint64_t> continued_by(const Ending& ending, const Places& places, size_t hash) {
    const auto found = places.find(hash);
    if (found == places.end()) return std::nullopt;
    const Ending& last = entry(found->second);
    const bool goes_on = last.flow == ending.flow && last.isn == ending.isn &&
                         ending.at - last.last_told_at < kSameClientWithin;
    return goes_on ? std::optional(found->second) : std::nullopt;
  }

  void index(uint64_t place) {
    uint64_t& newest = newest_.try_emplace(absl::HashOf(entry(place).flow), place).first->second;
    if (entry(place).last_told_at >= entry(newest).last_told_at) std::swap(place, newest);
    if (entry(place).cause != entry(newest).cause) other_causes_[hash_with_cause(entry(place))] = place;
  }

  void append(const Ending& ending) {
    entries_.push_back(ending);
    index(end() - 1);
    if (entries_.size() > kCapacity) drop_oldest();
  }

  void drop_oldest() {
    const auto forget = [this](Places& places, size_t hash) {
      const auto found = places.find(hash);
      if (found != places.end() && found->second == dropped_) places.erase(found);
    };
    forget(newest_, absl::HashOf(entries_.front().flow));
    forget(other_causes_, hash_with_cause(entries_.front()));
    entries_.pop_front();
    ++dropped_;
  }

  std::deque<Ending> entries_;
  Places newest_;        // The entry that each tuple was last told of.
  Places other_causes_;  // Its entries for other causes.
  uint64_t dropped_ = 0;
  uint64_t carried_ = 0;
  mutable uint64_t read_ = 0;  // Its one reader's place, which goes wherever the log does.
};

}  // namespace ff
