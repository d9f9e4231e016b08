// A host's beat has one flag, `weightless`, to say that its closed services still take claims. Where that is
// true of only some, the others are marked in bits of `closed` that the host has no use for: service 0 in the
// highest, and so on down.
#pragma once

#include <cstdint>
#include <optional>

#include "membership/service.h"

namespace ff {

constexpr uint64_t mirrored(uint64_t services) {
  uint64_t bits = 0;
  for (unsigned id = 0; id < kMaxServices; ++id) bits |= (services >> id & 1) << (kMaxServices - 1 - id);
  return bits;
}

// `own` are the services that the host has backends for. Nothing if those need the marks' bits.
constexpr std::optional<uint64_t> marks_for(uint64_t failing, uint64_t own) {
  const uint64_t marks = mirrored(failing);
  return (marks & own) == 0 ? std::optional(marks) : std::nullopt;
}

constexpr uint64_t marked_in(uint64_t closed, uint64_t own) { return mirrored(closed & ~own) & own; }

}  // namespace ff
