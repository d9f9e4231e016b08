// A host's replies are lost for as long as it sends them to a dead exit, and its monitors may have died with
// that exit. So it asks a few forwarders for a pass at every beat: some in the nearest site, which carry its
// replies, and one in the next, which stands by. It uses only those that answer.
//
// `exit_sites` is a preference. Any other forwarder is a last resort, since one that can send no reply could
// send no reset either. It may well be behind a source check, so one whose probe has got out goes first.
#pragma once

#include "fabric/knowledge.h"
#include "fabric/replies/lent_exit.h"

namespace ff {

class ExitChoice {
 public:
  // Each source port may take another path. One that loses two tunnels more than number 0 does is left for a
  // while.
  struct PortTrial {
    uint32_t behind = 0;
    Time rests_until = Time::max();
  };

  // Its times are on the awake clock.
  struct Candidate {
    // A host that is behind reads all answers late, which says nothing against its tunnels.
    bool hears_tunnels() const {
      return heard_at - tunnel_heard_at < kSuspectAfter && tunnel_heard_at != Time{};
    }

    bool is_trusted() const { return is_preferred || is_proven; }

    NodeId id = NodeId::kNone;
    SiteId site = 0;
    bool is_preferred = false;  // It is in one of the `exit_sites`.
    bool is_proven = false;     // What it has sent from an anycast address has got out.
    bool is_fit = true;
    uint32_t failures = 0;  // For so many addresses, what it sends does not get out.
    uint32_t pass = 0;
    Time first_asked_at{};
    Time heard_at{};
    Time tunnel_heard_at{};
    Time pass_came_at{};  // In real time.
    std::array<PortTrial, kReplyPorts> ports{};
  };

  explicit ExitChoice(const Knowledge& node) : node_(node) {}

  // Returns whether a review should not wait for the next beat.
  bool on_pass(NodeId from, const msg::Pass& pass);
  // Each is named once for each address that fails there.
  void avoid(const std::vector<NodeId>& failed);
  void note_proven(NodeId exit);
  void review();
  bool take_trouble() { return std::exchange(has_had_trouble_, false); }

  std::span<const Candidate> candidates() const { return candidates_; }
  // Null if it knows of no forwarder.
  const Candidate* exit_of(uint32_t share) const { return find(exits_[share]); }

  void serialize(Archive& archive) { archive(candidates_, exits_); }

 private:
  enum class Standing : uint8_t { kServes, kDrains, kSilent };
  struct Listing {
    std::vector<Candidate> candidates;
    SiteSet promising;
  };

  const Candidate* find(NodeId id) const;
  bool answers(const Candidate& candidate) const;
  bool is_promising(const Candidate& candidate) const;
  Standing standing_of(const Peer& forwarder) const;
  Candidate as_candidate(const Peer& forwarder) const;
  void rank_forwarders();
  void list(Listing& listing, bool preferred, Standing standing) const;
  void list_candidates();
  std::vector<NodeId> best_candidates() const;

  const Knowledge& node_;
  std::vector<NodeId> ranked_;  // By site, best first.
  std::pair<uint64_t, size_t> ranked_for_;
  Time reviewed_at_{};
  bool has_had_trouble_ = false;
  std::vector<Candidate> candidates_;
  std::array<NodeId, kReplyShares> exits_{};
};

}  // namespace ff
