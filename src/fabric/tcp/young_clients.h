// Keeps a far client's loss probe from putting off its first timeout.
//
// Until Linux has timed a few round trips, its timeout is three handshakes. With two segments out, a loss
// probe repeats the newer and starts that timer again, and the SACK for it counts for nothing if it is
// quicker than the handshake was. But no probe is sent beyond a shut window, and the timeout then resends the
// lost segment. So once such a client shows that its way is back and that it has lost bytes, its window is
// kept shut, and opened for an instant at every beat to let its writes out. See docs/nudge.md.
#pragma once

#include <absl/container/btree_map.h>

#include "fabric/node.h"
#include "fabric/offload/lent_holds.h"

namespace ff {

// A client's TCP timer, as far as the host can follow it.
struct YoungClient {
  Hold* hold = nullptr;
  Time admitted;
  Duration way{};    // From its forwarder.
  Duration votes{};  // The part of the handshake that no later round trip has.
  Duration trip{};   // Zero until the handshake is over.
  Duration smoothed{};
  Duration margin{};
  uint32_t acked = 0;
  uint16_t first_window = 0;  // The server's.

  Duration timeout() const { return smoothed + margin; }
  void serialize(Archive& archive) {
    archive(admitted, way, votes, trip, smoothed, margin, acked, first_window);
  }
};

struct WindowGuard {
  const Hold* hold = nullptr;
  Duration timeout{};
  Time until;  // The window is open from then on.
  Time over;
  Time pulse_at{};
  uint16_t window = 0;  // The server's last. Nothing is sent while it is 0.
  bool is_heard = false;
  bool is_shut = false;
  // Packets may overtake each other, so the last word is said twice.
  Time repeat_at = Time::max();

  void serialize(Archive& archive) {
    archive(timeout, until, over, pulse_at, window, is_heard, is_shut, repeat_at);
  }
};

class YoungClients {
 public:
  YoungClients(Node& node, AgentPorts& ports, const LentHolds& lent)
      : node_(node), ports_(ports), lent_(lent) {}

  // For the first SYN of a connection.
  void on_admitted(Hold& hold, const msg::Admit& admit);
  void on_handshake(const Hold& hold, const Packet& last);
  // For a hold that is now `awaited`. False if its client needs nothing.
  bool on_gap(const Hold& hold, Time began);
  // Before the hold has seen it come through.
  void on_client_packet(const Hold& hold, const Packet& packet) {
    if (hold.awaited && !guards_.empty()) follow_client(hold, packet);
  }
  // After it has left.
  void on_server_packet(const Hold& hold, const Packet& packet) {
    if (packet.has(tcp::kSyn)) follow_syn_ack(hold, packet);
    if (hold.awaited && !guards_.empty()) follow_server(hold, packet);
  }
  Time tick();
  // The nudges end with this process, so its successor opens the windows that are shut.
  void serialize(Archive& archive, std::span<Hold> records);

 private:
  using Client = YoungClient;
  using Guard = WindowGuard;

  void follow_client(const Hold& hold, const Packet& packet);
  void follow_syn_ack(const Hold& hold, const Packet& packet);
  void follow_server(const Hold& hold, const Packet& packet);
  bool is_still_young(HoldId id, Client& client) const;
  bool keep(HoldId id, Guard& guard);
  void ask(const Guard& guard);
  void shut(Guard& guard);
  void open(Guard& guard);
  void send(const Hold& hold, uint32_t seq, uint16_t window, Bytes payload = {});

  Node& node_;
  AgentPorts& ports_;
  const LentHolds& lent_;
  absl::btree_map<HoldId, Client> clients_;
  absl::btree_map<HoldId, Guard> guards_;
  Time looked_at_{};
  Time guards_due_{};
};

}  // namespace ff
