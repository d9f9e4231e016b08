// A path between two live nodes can be broken, slow, lossy or narrow, and only its receiver sees which. So a
// receiver reports what arrives: as a pong in a header while all is well, and as msg::Arrivals after a loss
// or when it is asked. PathWatch is both ends of that exchange. A sound path costs it nothing but pongs.
#pragma once

#include "fabric/transport/congestion.h"
#include "fabric/transport/copies.h"
#include "fabric/transport/intake_watch.h"
#include "fabric/transport/paths.h"
#include "wire/datagram.h"

namespace ff {

class Transport;

class PathWatch {
 public:
  PathWatch(const Settings& settings, const NodeInfo& self, const Clocks& clocks, const Peers& peers,
            const Paths& paths, Transport& transport)
      : settings_(settings),
        self_(self),
        clocks_(clocks),
        peers_(peers),
        paths_(paths),
        transport_(transport) {}

  // For each datagram, once.
  void on_header(Peer& from, const Header& header);
  // Reads the body if it is one of the watch's own messages. Those are no sign of life, since their sender
  // may be deaf.
  bool take(Peer& from, Bytes body, size_t datagram_bytes);
  void on_arrivals(Peer& from, const msg::Arrivals& report);
  // Something that went to the peer has been lost.
  void on_loss(Peer& to);
  // This node has dropped datagrams at its own socket, or may have.
  void note_overload() { overloaded_at_ = clocks_.awake(); }
  bool is_overloaded() const {
    return has_full_queues() || clocks_.starved() || clocks_.since_pause() < kSuspectAfter;
  }

  // When datagrams were last found missing in a way that a wide-area link's chance losses do not explain.
  Time may_have_overflowed_at() const { return may_have_overflowed_at_; }

  // Paths::loss(to) becomes known, by a trial that begins now, and stays so while these calls go on.
  void examine(Peer& to);
  bool is_examined(const Peer& to) const;
  void check_every_size(Peer& to);
  // The path to one of the site's nodes is lossy or narrow, or seems so.
  bool doubts_a_path_to(SiteId site) const { return clocks_.awake() - doubted_at_[site] < kDeadAfter; }

  // Until the peer's path has nothing left to check.
  void watch(Peer& peer);
  Time tick();

  Copies& copies() { return copies_; }
  const Copies& copies() const { return copies_; }
  bool loses_most() const { return intake_.loses_most(clocks_.now()); }

  void serialize(Archive& archive);

 private:
  bool is_behind() const { return clocks_.awake() - overloaded_at_ < kSuspectAfter; }
  bool is_congested() const { return congestion_.lasts(clocks_.awake()); }
  // Its own, or the network's in front of it.
  bool has_full_queues() const { return is_behind() || is_congested(); }
  // A full queue at one end explains the path's losses, and checks would only add to it.
  bool is_spared(const Peer& to) const { return is_congested() || clocks_.awake() < to.spared_until; }
  void on(Peer& from, const msg::Probe& probe, size_t bytes);
  void on(Peer& from, const msg::Way& way);
  void report(Peer& to, msg::Ask answers, size_t bytes, bool goes_round);
  void tell_of_overload();
  void begin_trial(Peer& to, TokenBucket& budget);
  void send_probes();
  void probe(Peer& to, msg::Ask ask, size_t bytes = 0);
  bool is_in_use(const Peer& to) const;
  // These four return whether there is more to do later.
  bool check_intake(Peer& from);
  bool check_pongs(Peer& to);
  bool check_size(Peer& to);
  bool check_doubt(Peer& to);
  void seek_detours(Peer& to);
  void replace(Detours::Candidate& candidate, size_t place, const Peer& to) const;

  const Settings& settings_;
  NodeInfo self_;
  const Clocks& clocks_;
  const Peers& peers_;
  const Paths& paths_;
  Transport& transport_;
  Congestion congestion_{peers_, self_.site};
  Copies copies_;
  IntakeWatch intake_;
  std::vector<NodeId> watched_;
  std::vector<NodeId> on_trial_;
  Time check_at_{};
  Periodic overload_timer_{3 * kBeat};
  Time overloaded_at_{};  // On the awake clock, as are the next.
  Time may_have_overflowed_at_{};
  std::array<Time, kMaxSites> doubted_at_{};

  // If many paths are in trouble, the cause is an overload or congestion, which all of these would feed.
  TokenBucket repeated_pings_{30, 10};
  TokenBucket first_questions_{30, 10};
  TokenBucket further_questions_{400, 100};  // Those that have had an answer, and reports that go round.
  TokenBucket unasked_reports_{1000, 200};
  TokenBucket words_of_overload_{1000, 200};
  TokenBucket first_size_checks_{100, 20};
  TokenBucket further_size_checks_{100, 40};
  TokenBucket trials_after_a_loss_{1, 8};
  TokenBucket trials_in_doubt_{4, 40};
  TokenBucket questions_to_relays_{100, 100};  // Each is one to every candidate.
};

}  // namespace ff
