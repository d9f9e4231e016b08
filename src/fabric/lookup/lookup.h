// Rule 7's questions about one tuple, and what the answers amount to. The local home is asked for a hint.
// Failing that the lookup goes wide: a quorum of homes is read, and each host that they name is asked. If the
// homes do not answer, every host is.
#pragma once

#include "fabric/cluster/seats.h"
#include "fabric/lookup/decision.h"
#include "fabric/lookup/epoch_check.h"
#include "table/pacing.h"
#include "table/pending.h"

namespace ff {

class Lookup : public PendingItem {
 public:
  struct Named {
    Route route;
    bool absent = false;  // It has said so under this lookup's id.
    bool silent = false;  // When last observed.
    std::optional<Time> asked_at;
    SiteSet by;  // The homes that named it.
  };

  // Asking.

  void count_by_panel(const Seats& seats) { panel_ = seats.panel(key.shard); }
  void ask_local_home(Node& node, const Seats& seats) const;
  // Forgets the answers so far. The id must be fresh, so that only those given from now on count.
  // With `bars`, each home and host that answers also bars the tuple, for a little longer than that takes.
  void go_wide(Node& node, Seats& seats, bool bars, msg::Numbers numbers);
  // The homes have left a round unanswered since then.
  void count_wait_from(Time since) { waiting_since_ = since; }
  // Asks at once if a quorum of sites or a silent host has just come back, and returns whether one has.
  bool observe(Node& node, Seats& seats);
  // Reads again the homes that are overdue.
  void read_again(Node& node, Seats& seats);
  void ask_hosts(Node& node);
  // Asks every host that is not dead and has not denied the tuple, unless that was done just now.
  void search(Node& node, TokenBucket& questions);
  void search_site(Node& node, SiteId site, TokenBucket& questions) const;

  // Learning.

  Named& name(Route route);
  // Returns whether the answer may change what is to be done.
  bool hear(Node& node, Peer& home, const msg::Votes& votes);
  // A host has answered a search with no.
  void hear_denial(NodeId host);
  void hear_that_epoch_stands() { epoch_check_.on_answer(); }
  // Nobody had named this host, and other live ones have yet to deny the tuple.
  bool search_goes_on(const Node& node, NodeId denier) const;

  // Findings.

  bool is_wide() const { return wide_at_.has_value(); }
  Duration since_asked(const Node& node) const { return node.now() - wide_at_.value_or(Time{}); }
  // Its seats have moved. While a bar stands, the hosts' answers are still worth waiting for.
  bool is_outdated(const Node& node, const Seats& seats) const {
    return has_other_homes(node, seats) && node.now() >= barred_until_;
  }
  bool quorum_answered(const Node& node) const { return answered_.size() >= answers_needed(node); }
  size_t answers_needed(const Node& node) const;
  // The homes know of no host, and no host has confirmed that they are still the homes.
  bool awaits_epoch_check(const Node& node) const;
  // Too few homes are in sight or live, or they have had their time.
  bool homes_fail(const Node& node, const Seats& seats) const;
  // The homes know of no host, but may have been replaced. So the hosts are asked too, even the dead.
  bool checks_homes(const Node& node) const;
  // A host that lives in a site with no forwarder keeps silence() from growing, until it denies the tuple.
  bool lacks_a_live_hosts_denial(const Node& node) const;
  // Under an earlier id too, while the same homes have waited for a rebuild.
  bool has_ever_denied(NodeId host) const {
    return has_denied(host) || std::ranges::binary_search(former_deniers_, host);
  }
  bool has_searched() const { return searched_at_.has_value(); }
  // A home waits for a dead host before it grants anything.
  bool rebuild_waits() const { return rebuild_waits_; }
  std::span<const Named> named() const { return named_; }
  Candidates candidates(const Node& node) const;
  // Any of them, one with a route first.
  Route likeliest() const;
  bool has_route() const { return likeliest().hold != HoldId::kNone; }
  // The route of the one host that is said to hold the tuple. If the homes disagree, the hosts must say.
  std::optional<Route> agreed_route() const;
  // Of the connection that a host in trouble has, if a home knows them.
  Isns isns() const { return isns_; }
  // Of a round that a home has voted in, and whose outcome it has not heard.
  std::optional<Time> proposed_at() const { return proposed_at_; }
  std::optional<Silence> silence(const Node& node) const;
  // All but what the client has shown.
  Facts facts(const Node& node) const;

  Duration answers_take(const Node& node) const;
  // How long it can rest if no message comes.
  Duration rest(const Node& node) const;

  void serialize(Archive& archive) {
    archive(wide_at_, waiting_since_, read_at_, searched_at_, asked_the_dead_at_, crossed_at_, proposed_at_,
            barred_until_, patience_, epoch_, step_, panel_, answered_, lacks_quorum_, rebuild_waits_,
            bars_raised_, named_, deniers_, isns_, numbers_, epoch_check_);
  }

 private:
  Time homes_overdue_at(const Node& node) const;
  uint16_t bar_ms(const Node& node) const;
  bool has_other_homes(const Node& node, const Seats& seats) const {
    return epoch_ != seats.epoch(key.shard) || !node.hasher.mapping().confirms_lookup_of(step_);
  }
  msg::Read read(const Node& node) const;
  msg::Query query(const Node& node, msg::Asker asker) const;
  void read_homes(Node& node, Seats& seats, bool overdue = false);
  bool homes_in_sight_answered(const Node& node) const;
  bool homes_answered(const Node& node) const;
  bool doubts_homes(const Node& node) const;
  bool awaits_hosts(const Node& node) const;
  bool ties(const Node& node, const Named& named) const;
  bool has_denied(NodeId host) const { return std::ranges::binary_search(deniers_, host); }
  // Whether every host has, but for those whose health is `excused` or worse.
  bool denied_by_all(const Node& node, Health excused) const;
  // The same of the hosts in our membership, though it may lag.
  bool denied_by_listed(const Node& node, Health excused) const;

  std::optional<Time> wide_at_;
  Time waiting_since_{};  // Since when a quorum could have answered.
  Time read_at_{};
  std::optional<Time> searched_at_;
  std::optional<Time> asked_the_dead_at_;  // The first time. Their answers count under any later id.
  std::optional<Time> crossed_at_;
  std::optional<Time> proposed_at_;
  Time barred_until_{};
  Duration patience_{};
  Revision epoch_ = Revision::kNone;
  MapStep step_ = MapStep::kNone;
  EpochCheck epoch_check_;
  Panel panel_;
  SiteSet answered_;  // The homes whose reply counts toward a quorum.
  Isns isns_{};
  bool lacks_quorum_ = false;
  bool rebuild_waits_ = false;
  uint8_t bars_raised_ = 0;
  absl::InlinedVector<Named, 1> named_;
  std::vector<NodeId> deniers_;         // Sorted, like the next.
  std::vector<NodeId> former_deniers_;  // A successor asks afresh.
  mutable std::array<std::pair<SiteId, uint16_t>, 2> lacking_{};
  msg::Numbers numbers_{};  // The hosts are asked about this packet's connection.
};

// With very many cases and no quorum, their letters to the silent sites would be lost, or all come at once.
SiteSet sites_spared(const Node& node);

// One answer from a host in trouble clears it for all its tuples, so it is asked about few of them.
bool take_turn_to_ask(const Node& node, Peer& host);

}  // namespace ff
