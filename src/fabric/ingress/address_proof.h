// The defence against SYN floods. While most admitted handshakes go unfinished, a client must show that it
// owns its address before any round: its SYN draws a SYN-ACK whose ack number is a cookie, to which TCP
// answers with a RST that carries the cookie, and in time with its SYN again. The first SYN is kept if
// there is room, so that the round can start at the RST.
#pragma once

#include <deque>

#include "fabric/home/seats.h"
#include "fabric/home/votes.h"
#include "fabric/ingress/kept_syns.h"
#include "table/pacing.h"
#include "table/zeroed_array.h"

namespace ff {

class AddressProof {
 public:
  explicit AddressProof(Node& node);

  // Whether a SYN may go on to a round. If not, it has been challenged.
  bool admits(const Key& key, Bytes syn, Time received);

  // Nothing unless the RST answers a challenge.
  std::optional<KeptSyns::Syn> take_answer(const Key& key, uint32_t seq);

  // Returns a mark for handshake_finished, or 0 if there is no need to call it.
  uint8_t handshake_begun();
  void handshake_finished(uint8_t mark);

  // True if challenges have just begun.
  bool tick(const Seats& seats, Votes& votes);
  bool challenging() const { return node_.now() < challenge_until_; }
  // The counts begin afresh, since the cache that marks the unfinished handshakes does.
  void carry(Archive& archive) { archive(secret_, flooded_, challenge_until_); }

 private:
  static constexpr Duration kSlot = 50ms;
  static constexpr size_t kSlots = 64;

  struct Slot {
    int64_t number = -1;
    int64_t begun = 0;  // Handshakes admitted, and challenges sent.
    int64_t finished = 0;
  };
  struct Proof {
    uint64_t hash = 0;
    Time until{};
  };

  int64_t slot_number() const { return node_.clocks.awake().time_since_epoch() / kSlot; }
  Slot& slot();
  uint32_t cookie(const Key& key) const;
  bool proven(const Key& key);
  void repeat_challenges();
  bool handshakes_fail(bool table_nearly_full) const;
  bool swamped(int64_t syns) const;
  bool last_room_in_use(const Seats& seats, size_t votes) const;

  Node& node_;
  std::array<uint8_t, 16> secret_{};
  std::array<Slot, kSlots> slots_;
  ZeroedArray<Proof, size_t{1} << 17> proofs_;
  KeptSyns kept_;
  std::deque<std::pair<Time, Key>> challenged_;
  bool flooded_ = false;
  int64_t syns_ = 0;  // Since the timer was last due.
  Periodic timer_{kSlot};
  Time challenge_until_ = Time::min();
};

}  // namespace ff
