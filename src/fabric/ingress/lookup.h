// Rule 7's questions about one tuple, and what the answers amount to. The local home is asked for a hint.
// Failing that the lookup goes wide: a quorum of homes is read, and each host that they name is asked.
#pragma once

#include "fabric/common/bars.h"
#include "fabric/home/seats.h"
#include "table/pacing.h"
#include "table/pending.h"

namespace ff {

enum class Holder : uint8_t {
  kUndecided,  // Too few homes have answered, or a host that they name has neither answered nor died.
  kNobody,
  kDead,
};

class Lookup : public PendingItem {
 public:
  struct Named {
    Route route;
    bool absent = false;  // It has said so under this lookup's id.
    std::optional<Time> asked_at;
    SiteSet by;  // The homes that named it.
  };

  // Asking.

  // Forgets the answers so far. The id must be fresh, so that only those given from now on count.
  // With `bars`, each home and host that answers also bars the tuple, for a little longer than that takes.
  void go_wide(Node& node, Seats& seats, bool bars);
  // Takes in the state of the sites, and reads the homes at once if a quorum has just come back.
  void observe(Node& node, Seats& seats);
  // Reads again the homes that are overdue. Returns whether it did.
  bool read_again(Node& node, Seats& seats);
  void ask_local_home(Node& node, const Seats& seats) const;
  // The local home hears other sites' proposals even while our own messages lag, so it has the last word on
  // an ICMP error. True if it has just answered, and knows of no round that may yet win. If not, it is asked.
  bool local_home_consents(Node& node, const Seats& seats, bool may_object);
  void ask_hosts(Node& node);
  // Asks every host, in case the homes that have answered do not know the tuple.
  void search(Node& node, Allowance& questions);

  // Learning.

  Named& name(Route route);
  // Of a TCP packet that waits for the route.
  void note_seq(uint32_t seq) { seq_ = seq; }
  // Returns whether the answer may change what is to be done.
  bool hear(Node& node, Peer& home, const msg::Votes& votes);
  // A host has answered a search with no.
  void hear_denial(NodeId host, QuestionId asked);
  // After a host has turned a packet away, only a host's own word is followed.
  void distrust_hints() { trust_hints_ = false; }

  // Findings.

  bool is_wide() const { return wide_at_.has_value(); }
  Time wide_at() const { return wide_at_.value_or(Time{}); }
  // Since when a quorum could have answered.
  Time waiting_since() const { return waiting_since_; }
  Time last_named_at() const { return last_named_at_; }
  // The answers so far still hold: whoever gave one lets no flow of the tuple open.
  bool is_barred(Time now) const { return bar_ && now < bar_->until; }
  Time barred_until() const { return bar_ ? bar_->until : Time{}; }
  Duration patience() const { return patience_; }
  bool is_outdated(const Seats& seats) const { return epoch_ != seats.epoch(key.shard); }

  size_t answers() const { return answered_.size(); }
  bool quorum_answered(const Node& node) const { return answers() >= node.settings.quorum(); }
  // Every live home has, if only to say that it is not sure.
  bool all_replied() const { return answers() > 0 && replied_.size() >= homes_alive_; }
  // Enough homes have answered to include one that voted for the holder, and no more are to be expected.
  bool is_witnessed(const Node& node) const;
  // The sites are in touch, but too few of the shard's homes live for any round to win.
  bool lacks_homes(const Node& node) const;
  // Too few homes both live and have caught up, as when every forwarder has restarted.
  bool awaits_new_homes(const Node& node) const;
  // A home waits for a dead host before it grants anything.
  bool rebuild_waits() const { return rebuild_waits_; }
  bool needs_search(const Node& node) const;
  // The last search was more than this forwarder could afford.
  bool search_was_skipped() const { return search_skipped_; }
  // Every host has said that it does not hold the tuple, or is dead, or has been suspect for that long.
  bool denied_by_all(const Node& node, Duration given_up_after = Duration::max()) const;

  std::span<const Named> named() const { return named_; }
  // Whether `test(const Named&)` holds for any host that has not denied the tuple.
  template <typename Test>
  bool any_candidate(Test test) const {
    return std::ranges::any_of(named_, [&](const Named& named) { return !named.absent && test(named); });
  }
  bool has_route() const;
  // The route of the one host that is said to hold the tuple. If the homes disagree, the hosts must say.
  std::optional<Route> agreed_route() const;
  std::optional<Route> trusted_route() const { return trust_hints_ ? agreed_route() : std::nullopt; }
  bool names_host_in_trouble(const Node& node) const;
  // The shortest time for which any candidate has been in trouble. Nothing if there is none.
  std::optional<Duration> least_trouble(const Node& node) const;
  // With `may_open`, a vote for a dead host counts only if no round could outvote it.
  Holder holder(const Node& node, bool client_waits, bool may_open) const;
  // One host's votes stand in the way of every quorum.
  bool is_tied(const Node& node) const;

  // How long it can rest if no message comes.
  Duration rest(const Node& node) const;

  void carry(Archive& archive) {
    archive(wide_at_, waiting_since_, read_at_, last_named_at_, searched_at_, patience_, epoch_, replied_,
            answered_, homes_alive_, named_, trust_hints_, lacks_quorum_, rebuild_waits_, search_skipped_,
            local_, deniers_, bar_, bars_raised_, seq_);
  }

 private:
  struct LocalHome {
    Time asked_at{};
    Time spoke_at{};
    bool awaited = false;
    bool objects = false;
  };

  struct Bar {
    Time until{};
    Ballot ballot{};  // The same moment, on the fabric's clock.
  };

  QuestionId question() const;
  bool has_denied(NodeId host) const { return std::ranges::binary_search(deniers_, host); }
  Bar next_bar(const Node& node);
  void read_homes(Node& node, Seats& seats);

  std::optional<Time> wide_at_;
  Time waiting_since_{};
  Time read_at_{};
  Time last_named_at_{};  // When a home last named a host that was new to us.
  Time searched_at_{};
  Duration patience_{};
  Revision epoch_ = Revision::kNone;
  SiteSet replied_;
  SiteSet answered_;  // Those whose reply counts toward a quorum.
  uint8_t homes_alive_ = 0;
  bool trust_hints_ = true;
  bool lacks_quorum_ = false;
  bool rebuild_waits_ = false;
  bool search_skipped_ = false;
  uint8_t bars_raised_ = 0;
  std::optional<Bar> bar_;
  std::optional<uint32_t> seq_;
  LocalHome local_;
  absl::InlinedVector<Named, 1> named_;
  std::vector<NodeId> deniers_;  // Sorted.
};

}  // namespace ff
