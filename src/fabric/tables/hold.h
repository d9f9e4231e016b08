// Rule 5: what a host remembers of one tuple, and for how long. It follows the sequence numbers of the open
// connection and of the latest attempt at a new one; earlier attempts leave only their expiry behind.
#pragma once

#include <bit>

#include "fabric/base/ports.h"
#include "fabric/base/timing.h"
#include "fabric/messages.h"
#include "fabric/tables/client_timer.h"
#include "packet/build.h"
#include "packet/parse.h"

namespace ff {

// Whole seconds of local time, rounded up.
using Seconds = std::chrono::duration<uint32_t>;
inline Seconds to_seconds(Time time) { return std::chrono::ceil<Seconds>(time.time_since_epoch()); }
constexpr auto kAfterLastPacket = std::chrono::duration_cast<Seconds>(kLinger + kMargin);
constexpr auto kAfterLastSyn = std::chrono::duration_cast<Seconds>(kSpan + kMargin);
constexpr auto kAfterLastDatagram = std::chrono::duration_cast<Seconds>(kUdpIdle);
constexpr Seconds kBetweenErrors{3};  // Of the last, from a closed port. Linux sends a client one a second.

// It may have any of ECN's flags.
inline bool is_bare_ack(const Packet& packet) {
  return packet.has(tcp::kAck) && !packet.has(tcp::kRst) && packet.end_seq() == packet.seq;
}

// What only a UDP flow's hold has. The table's format fixes each field's place.
struct UdpHold {
  static constexpr uint32_t kUnknownSocket = 0;
  static constexpr uint32_t kNoSocketYet = UINT32_MAX;

  // These three are for a server on the host itself: see host/own_listeners.h.
  uint32_t socket;
  uint32_t sockets_met;
  uint32_t sockets_user;
  Seconds replied_at;     // Zero until its server has sent a datagram.
  uint32_t errors;        // Since the port closed.
  Seconds counted_until;  // See gate/idle_time.h. Earlier releases leave it alone.
  Seconds last_error_at;
  Seconds first_heard_at;  // Zero until the gate's sweep has met it.
};

struct UdpFlags {
  bool is_quiet : 1;         // As far as the homes have been told.
  bool has_lost_server : 1;  // See ended_flows.h.
  uint8_t : 5;               // Both protocols have these.
  bool owes_error : 1;       // Its client has yet to be told that it has lost its server.
};

// Part of the agent's table format.
struct Hold {
  enum class State : uint8_t { kNone = 0, kOpen = 1, kAborted = 2, kFinished = 3, kAtClosedPort = kAborted };
  // A UDP flow is an attempt until it is confirmed.
  // kTurnedDown: the server has shown since that it still has the earlier connection's socket.
  enum class Attempt : uint8_t { kNone, kSent, kAnswered, kTurnedDown };

  HoldId id;  // kNone in a free record.
  Flow flow;
  uint16_t backend : 10;
  uint16_t server_number : 6;
  State state : 2;
  SiteId via_site_high : 1;      // See via_site(). A table of up to 16 sites has 0 here.
  bool client_is_not_linux : 1;  // By its SYN. Earlier releases leave 0 here.
  uint8_t : 0;
  Attempt attempt : 2;
  // That end's numbers are so near its ISN that a window would reach back beyond it.
  bool client_is_young : 1;
  bool server_is_young : 1;
  bool lags_by_one : 1;  // What ended `lagging` may have been a keepalive, which is one number behind.
  // The last window that the agent saw from that end was 0. The kernel may have passed its reopening since.
  bool client_window_shut : 1;
  bool server_window_shut : 1;
  bool owes_reset : 1;  // The gate has kept its server's RST from the client.
  uint8_t : 0;          // Earlier releases gave `attempt` this whole byte.
  union {
    struct {
      bool client_fin : 1;
      bool server_fin : 1;
      bool awaited : 1;  // It is being nudged, and the client has not resumed since the gap.
      SiteId via_site_low : 4;
      bool attempt_server_fin : 1;
    };
    UdpFlags udp_flags;
  };
  uint8_t keepalives : 5;  // Sent since the client was last heard.
  bool one_isn : 1;        // It has had no SYN but that of latest_isn().
  bool lent : 1;           // The kernel has it too, and may know of later packets.
  bool lagging : 1;        // The kernel did know of some, and the server has not shown its number since.
  NodeId via;              // The forwarder that tunnelled the client's last packet.

  Seconds heard_at;
  Seconds keep_until;

  union {
    Seconds attempt_until;
    Seconds udp_closes_at;  // The last datagram from before its port closed has come by then.
  };
  union {
    struct {  // TCP's.
      uint32_t isn;
      uint32_t client_next;   // After the last byte that the client has sent...
      uint32_t client_acked;  // ...and that the server has acknowledged.
      uint32_t server_next;
      uint32_t server_acked;
      uint32_t attempt_isn;         // Once answered, the last number that the SYN-ACK acknowledged.
      uint32_t attempt_server_isn;  // It stays when the attempt becomes the open connection.
      uint32_t attempt_server_next;
    };
    UdpHold udp;
  };

  // With no attempt, an open connection has the attempt's two spare numbers for its client's timer.
  bool has_timer() const { return open() && attempt == Attempt::kNone && attempt_isn != isn; }
  ClientTimer timer() const {
    return has_timer() ? std::bit_cast<ClientTimer>(std::array{attempt_isn, attempt_server_next})
                       : ClientTimer{};
  }
  void set_timer(const ClientTimer& timer) {
    if (!open() || attempt != Attempt::kNone) return;
    const auto words = std::bit_cast<std::array<uint32_t, 2>>(timer);
    attempt_server_next = words[1];
    attempt_isn = words[0];
  }
  void count_acks(unsigned acks, Time now) {
    if (!has_timer()) return;
    ClientTimer counted = timer();
    counted.count_acks(acks, now);
    set_timer(counted);
  }

  void on_admit(const Packet& packet, Seconds now);
  // An ingress will cache the answer as a route, which must not outlive the hold, unless it leads to errors.
  void on_lookup(Seconds now);
  // False for a packet of no connection that this host has had: a straggler from the tuple's last use.
  bool on_client_packet(const Packet& packet, Seconds now);
  // A RST that has not ended the hold, but may be the client's if its last bytes are unacknowledged or lost.
  bool is_near_reset(const Packet& packet) const;
  // Whether the client is replying to the server for the first time, which a forged sender cannot do.
  bool is_confirmed_by(const Packet& packet) const;
  void on_server_packet(const Packet& packet, Seconds now);
  void on_server_reset(Seconds now);
  // The last datagram has met a closed port, whether or not it has drawn an error. True if it is owed one.
  bool on_no_socket(Seconds now);
  // The last datagram has been answered as by a closed port.
  void count_error(Seconds now);
  // A datagram to a closed port renews the flow only once it is known to have drawn no error.
  void renew_if_heard(Seconds now);
  // Ends a UDP flow whose port has stayed closed for longer than any client waits for an answer.
  void end_if_given_up(Duration udp_timeout);
  // The kernel passed each end's last packet then.
  void on_unseen_packets(Seconds client, Seconds server);
  // Whether these can be the ends' numbers, after a handshake that an earlier agent's kernel has ended.
  bool may_have_opened(uint32_t client, uint32_t server) const;

  // Of `via`, which may have been replaced long since.
  SiteId via_site() const { return static_cast<SiteId>(via_site_high * 16 + via_site_low); }
  void came_through(const NodeInfo& forwarder, uint32_t seq) {
    via = forwarder.id;
    via_site_low = forwarder.site % 16;
    via_site_high = forwarder.site / 16;
    // A later number, as on a bare ACK, shows that the client has yet to resend what was lost.
    if (static_cast<int32_t>(seq - client_acked) <= 0) awaited = false;
  }

  void name_server(ServerNumber number) { server_number = number % kServerNumbers; }

  bool is_quiet_udp() const { return !flow.is_tcp() && udp_flags.is_quiet; }
  bool has_lost_server() const { return !flow.is_tcp() && udp_flags.has_lost_server; }
  void lose_server() { udp_flags.has_lost_server = udp_flags.owes_error = true; }
  bool is_at_closed_port() const { return !flow.is_tcp() && state == State::kAtClosedPort; }

  bool open() const { return state == State::kOpen; }
  bool unconfirmed() const { return flow.is_tcp() ? state == State::kNone : attempt != Attempt::kNone; }
  // The server may have a socket for the attempt.
  bool connecting() const { return attempt == Attempt::kSent || attempt == Attempt::kAnswered; }
  // The tuple's first connection here awaits its handshake's last ACK.
  bool is_first_answered() const {
    return flow.is_tcp() && state == State::kNone && attempt == Attempt::kAnswered;
  }
  bool has_seen_syn(uint32_t seq) const {
    return (open() && seq == isn) || (attempt != Attempt::kNone && seq == attempt_isn);
  }
  // Whether the packet is of none of its connections. Its own host may have been retired.
  bool disowns(const msg::Numbers& numbers) const;
  // Late copies of a SYN are no sign of a client.
  bool is_being_heard(Seconds now) const {
    return open() && attempt == Attempt::kNone && now <= heard_at + Seconds{1};
  }
  // Neither end has got past the handshake.
  bool is_unused() const {
    return client_is_young && client_acked == isn + 1 && server_is_young &&
           server_next == attempt_server_isn + 1;
  }
  // Unless it is open, or more packets come.
  Seconds ends_at() const {
    if (may_yet_draw_error()) return std::max(keep_until, heard_at + kAfterLastDatagram) + Seconds{1};
    return std::max(keep_until, attempt == Attempt::kNone ? Seconds{} : attempt_until) + Seconds{1};
  }
  bool ended(Seconds now) const { return !open() && now >= ends_at(); }
  Seconds last_syn_at() const { return attempt_until - kAfterLastSyn; }
  // Of the last connection that the server has answered.
  Isns isns() const {
    if (!flow.is_tcp()) return {};
    if (attempt == Attempt::kAnswered) return {true, attempt_isn, attempt_server_isn};
    return state != State::kNone ? Isns{true, isn, attempt_server_isn} : Isns{};
  }
  // A server with SYN cookies that has closed would open the connection again for such a segment. Its check
  // sees only the difference of the two numbers, and takes a small error for another MSS.
  bool fits_cookie(uint32_t seq, uint32_t ack) const {
    return (ack - attempt_server_isn) - (seq - isn) + kCookiesReach <= 2 * kCookiesReach;
  }
  // An old number, which the server answers with an ACK. One that has only answered the SYN may have no
  // socket yet, and would reset its client for a number that does not fit its cookie.
  Segment question_for_server() const {
    constexpr uint32_t kNoFit = 8;
    if (is_first_answered()) return {attempt_isn - kNoFit, attempt_server_isn + 1, tcp::kAck};
    const bool would_reopen = fits_cookie(client_acked - 1, server_acked) && (lagging || !is_unused());
    const uint32_t no_fit = isn + (server_acked - attempt_server_isn - 1) - kNoFit;
    return {would_reopen ? no_fit : client_acked - 1, server_acked, tcp::kAck};
  }
  bool have_both_closed() const {
    return client_fin && server_fin && client_acked == client_next && server_acked == server_next;
  }
  // A client that a server's RST has missed may still be open.
  bool finished() const { return state == State::kFinished; }
  // Rule 5. Its votes are tombstones, which end with it, so nothing but a round of its own may renew it.
  bool is_sealed() const { return flow.is_tcp() && finished() && attempt == Attempt::kNone && one_isn; }
  uint32_t latest_isn() const {
    if (!flow.is_tcp()) return 0;
    return open() || attempt == Attempt::kNone ? isn : attempt_isn;
  }

 private:
  static constexpr uint32_t kCookiesReach = 3;

  bool may_yet_draw_error() const { return is_at_closed_port() && heard_at > udp.last_error_at; }
  void hear_client(Seconds now);
  void hear_udp_client(Seconds now);
  void hear_udp_server(Seconds now);
  void follow_attempt(uint32_t client_isn);
  bool completes_attempt(const Packet& packet) const;
  bool endangers_attempt(const Packet& packet) const;
  void follow_reset();
  void follow_syn_ack(const Packet& packet, Seconds now);
  void follow_udp_server(const Packet& packet, Seconds now);
  void follow_server(const Packet& packet, Seconds now);
  void grow_up();
  bool fits(uint32_t seq, uint32_t ack) const;
  bool in_window(const Packet& packet) const;
  bool is_verified(const Packet& packet) const;
  void finish_if_both_closed();
};
static_assert(kMaxBackendsPerHost == 1 << 10 && kMaxSites == 1 << 5);
static_assert(sizeof(Hold) == 96 && std::is_trivially_copyable_v<Hold>);

}  // namespace ff
