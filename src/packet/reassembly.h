// Joins IPv4 and IPv6 fragments, in any order, within a fixed amount of memory.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>

#include "packet/parse.h"
#include "packet/time.h"

namespace ff {

class Reassembly {
 public:
  struct Piece {
    Bytes packet;
    Time began;      // Its packet's age counts from then.
    uint64_t stamp;  // The caller's.
  };
  using Visit = absl::FunctionRef<void(const Piece&)>;

  enum class AgeFrom : uint8_t { kFirstPiece, kLatestPiece };

  // An unfinished packet is forgotten after `patience`, or, oldest first, when `max_bytes` are in use.
  Reassembly(size_t max_bytes, Duration patience, AgeFrom age_from = AgeFrom::kFirstPiece);
  ~Reassembly();

  // The whole packet if `fragment` completes one. The bytes are valid until the next call.
  std::optional<Bytes> add(const Packet& fragment, Time now, uint64_t stamp = 0);
  // Whether the packet that `fragment` is part of still lacks a piece.
  bool unfinished(const Packet& fragment) const;

  // These visit the pieces of unfinished packets, and forget them.
  void take_out(const Packet& fragment, Visit visit);
  void take_out_begun_by(Time time, Visit visit);
  // The oldest packet's first.
  void each(Visit visit) const;
  std::optional<Time> oldest() const;

  size_t used_bytes() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace ff
