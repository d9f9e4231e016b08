// Rule 10. A host that the monitors cannot keep in touch stays up for as long as etcd shows it registered. It
// first marks its registration, so that no steward takes its silence for proof that it has stopped.
#pragma once

#include <cstdint>

namespace ff {

// The mark. It counts each taking and each giving up, so a reader can tell that neither has happened.
struct Lease {
  uint32_t turns = 0;

  bool is_held() const { return turns % 2 == 1; }
  // Whether the host has had none from that reading to this one.
  bool is_unused_since(Lease earlier) const { return !is_held() && turns == earlier.turns; }
  bool operator==(const Lease&) const = default;
};

// What an agent asks of etcd.
enum class LeaseNeed : uint8_t { kNoChange, kRenew, kGiveUp };

}  // namespace ff
