// Replies go straight to the player, so they pass a cut that the player's packets cannot. A server that goes
// on writing then outruns every RST, which needs the client's exact sequence number. In a long cut with no
// verdict, the brake holds back new bytes for a client that has stopped answering. Resends still go, so one
// that finds a way back is heard at once.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fabric/knowledge.h"
#include "fabric/tables/hold.h"
#include "fabric/tables/window.h"

namespace ff {

class Brake {
 public:
  explicit Brake(const Knowledge& node) : node_(node) {}

  void on_client_packet(const Hold& hold) {
    if (!cut_off_.empty()) waits_.erase(hold.id);
  }
  bool holds_back(const Hold& hold, const Packet& reply) {
    return !cut_off_.empty() && is_unanswered(hold, reply);
  }
  // The server's RST follows bytes that have been held back, so its client would not take it.
  bool has_spoilt(const Hold& hold, const Packet& reset) const {
    return waits_.contains(hold.id) && reset.has(tcp::kAck) &&
           window::between(reset.seq, hold.server_next + 1, hold.server_next + window::kLargestWindow) &&
           window::between(reset.ack, hold.client_acked, hold.client_next);
  }
  bool is_on() const { return !cut_off_.empty(); }
  // The kernel must then pass no reply.
  bool stops_kernel() const { return stops_kernel_; }
  void tick();
  void serialize(Archive& archive) { archive(cut_off_, waits_); }

 private:
  // Since the first new bytes that the client has not answered.
  struct Wait {
    Time since;
    bool began_earlier;  // Bytes were outstanding by then.
  };

  bool is_unanswered(const Hold& hold, const Packet& reply);

  const Knowledge& node_;
  SiteSet cut_off_;
  bool stops_kernel_ = false;
  absl::flat_hash_map<HoldId, Wait> waits_;
};

}  // namespace ff
