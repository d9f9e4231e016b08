// For how long a TCP client's own packets show it to have been routed to this ingress. The router takes a
// client away without a word, so any sign that it was elsewhere begins the stay anew.
#pragma once

#include <optional>

#include "fabric/base/timing.h"
#include "packet/parse.h"
#include "wire/archive.h"

namespace ff {

struct Presence {
  Duration stayed{};
  Duration since_packet{};
  Duration gap{};                          // The longest between its packets. Zero until it has sent two.
  bool resident = false;                   // It also sent here before the outage was noticed.
  Duration since_pause = Duration::max();  // Since a packet that ended a longer one than probes leave.
  bool has_only_acked_once = false;

  // Its next packet may be too late for a deadline.
  bool is_sparse() const { return gap == Duration{} || gap >= kSteadyGap; }
};

class Stay {
 public:
  // A UDP client shows nothing but the times of its datagrams.
  void see_datagram(Time at);
  // A stay is one connection's, and a dead host's tuple may have a new one. Returns whether this shows that.
  bool see_segment(Time at, const Packet& packet, std::optional<uint16_t> id = std::nullopt);
  // The last bytes that were tunnelled began at a number with these low bits. If `lost_at` is given, they
  // went into the outage then.
  void recall_bytes(uint16_t mark, std::optional<Time> lost_at) { mark_ = mark, lost_at_ = lost_at; }
  // `answer_takes` is how long the client's answer should take at most.
  void note_probe(Time at, Duration answer_takes);
  // This site has lowered its route, so a pause that begins by then may hide a move.
  void note_unsettled_router(Time until) { router_settles_at_ = until; }
  void note_residence() { resident_ = true; }

  bool begun() const { return last_.has_value(); }
  Presence presence(Time now) const;

  void serialize(Archive& archive) {
    archive(since_, last_, pause_ended_at_, longest_gap_, resident_, mark_, lost_at_, ack_, seq_, leapt_from_,
            burst_from_, resent_from_, resent_at_, sent_up_to_, has_seen_newest_, hole_, probed_at_,
            answer_takes_, id_, counted_from_, router_settles_at_, first_bytes_, first_answer_due_,
            may_have_answered_at_);
  }

 private:
  // Bytes that have not come here, though later ones have, and the stay as it was without that sign.
  struct Hole {
    Time seen_at{};
    uint32_t from = 0;
    uint32_t missing = 0;
    bool is_in_resend = false;  // It is the byte at which the last resend began.
    Time since{};
    bool resident = false;
    std::optional<Time> lost_at;
  };

  void note_hole(Time at, uint32_t from, uint32_t size, bool is_in_resend);
  // Whether the segment is no resend, and was only overtaken.
  bool fills_hole(Time at, const Packet& packet);
  void see(Time at, bool pause_hides_nothing);
  // Whether the segment resends, a stay later, the very bytes that began the client's last burst.
  bool note_burst(Time at, const Packet& packet);
  // Whether the client may have been served since its last segment.
  bool note_pause_ended(Time at, const Packet& packet);
  bool ends_pause(Time at) const;
  void doubt_pause(Time ended_at);
  void note_resend(Time at, uint32_t seq);
  void begin_anew(Time at);

  Time since_{};
  std::optional<Time> last_;
  std::optional<Time> pause_ended_at_;
  Duration longest_gap_{};
  bool resident_ = false;
  Time router_settles_at_{};

  std::optional<uint16_t> mark_;
  std::optional<uint16_t> id_;
  Time counted_from_{};  // Every segment that it has sent since then has come here.
  std::optional<Time> lost_at_;
  std::optional<uint32_t> ack_;
  std::optional<uint32_t> seq_;
  std::optional<uint32_t> leapt_from_;
  std::optional<uint32_t> first_bytes_;
  std::optional<uint32_t> burst_from_;
  std::optional<uint32_t> resent_from_;
  Time resent_at_{};
  std::optional<uint32_t> sent_up_to_;
  bool has_seen_newest_ = false;  // `sent_up_to_` is not just the end of a resend.
  Hole hole_;
  std::optional<Time> probed_at_;  // When the client was free to answer, which it has yet to do.
  Duration answer_takes_{};
  Time may_have_answered_at_{};           // Its last bare ACK.
  std::optional<Time> first_answer_due_;  // To the probes since its last packet.
};

}  // namespace ff
