// Rule 1: each shard's configuration, the newest that this forwarder has seen from etcd or from a peer.
#pragma once

#include <functional>

#include "fabric/node.h"
#include "table/interned_array.h"

namespace ff {

struct ShardConfig {
  Revision epoch = Revision::kNone;  // The newest `since` among the seats.
  Panel panel;
  std::array<Seat, kMaxSites> seats{};

  bool operator==(const ShardConfig&) const = default;
  template <typename H>
  friend H AbslHashValue(H state, const ShardConfig& config) {
    for (const Seat& seat : config.seats) state = H::combine(std::move(state), seat.holder, seat.since);
    return state;
  }
  void serialize(Archive& archive, size_t sites);
};

class Seats {
 public:
  // `changed` is told of each new configuration, and what its own site's seat was before.
  Seats(Node& node, std::function<void(ShardId, Seat)> changed);

  void on_membership(const Membership& membership);
  void on_config(Peer& from, const msg::Config& config);

  // `from` has read etcd, or speaks for a site that has, up to `revision`.
  void on_news(const Peer& from, Revision revision);
  // For a shard whose homes do not answer. If our membership lags, they may all have been replaced, and none
  // is left to send us the new configuration.
  void ask_for_news(ShardId shard);
  void tick();

  void prefetch(ShardId shard) const { configs_.prefetch(shard); }
  // Rises whenever a shard gets a new epoch.
  uint64_t changes() const { return changes_; }
  const ShardConfig& config(ShardId shard) const { return configs_[shard]; }
  Revision epoch(ShardId shard) const { return configs_[shard].epoch; }
  // At that epoch. A request keeps it, since its answers count by the size at its own epoch.
  Panel panel(ShardId shard) const { return configs_[shard].panel; }
  // To the nearest majority of the shard's panel.
  Duration panel_round_trip(ShardId shard) const { return node_.peers.round_trip_to(panel(shard)); }
  Duration voting_takes(const Key& key) const {
    const ShardId second = node_.hasher.second_shard(key);
    return panel_round_trip(key.shard) + (second != key.shard ? panel_round_trip(second) : Duration{});
  }
  bool is_partial(ShardId shard) const { return panel(shard).voters != node_.settings.roll().sites; }
  NodeId holder(ShardId shard, SiteId site) const { return configs_[shard].seats[site].holder; }
  bool mine(ShardId shard) const { return holder(shard, node_.self.site) == node_.self.id; }
  // A home outside the panel keeps only hints.
  bool site_votes(ShardId shard) const { return panel(shard).voters.has(node_.self.site); }
  bool votes(ShardId shard) const { return mine(shard) && site_votes(shard); }
  // Whom to ask for a hint in our own site: the home or, until its seats move, the process that has taken its
  // number and fetches its routes. Nobody if that one is not alive.
  NodeId hinter(ShardId shard) const;
  // A seat with no holder is dead.
  Health health(ShardId shard, SiteId site) const;
  bool alive(ShardId shard, SiteId site) const { return health(shard, site) == Health::kAlive; }
  SiteSet live_voters(ShardId shard) const;
  // The local home if this site votes. Otherwise the voter in the `preferred` site if that lives, or else the
  // nearest that does, or kNone.
  NodeId nearest_voter(ShardId shard, std::optional<SiteId> preferred = {}) const;
  // The shard's first live home, going round the sites from `first_site`. kNone if there is none.
  NodeId first_live_home(ShardId shard, size_t first_site, SiteSet skipped = {}) const;
  // Whether the seat's present tenure is a voter's, and known to be the very next after the one that was in
  // force `then`.
  bool follows(ShardId shard, SiteId site, Revision then) const;

  // Whether a request's epoch is ours. If not, the two nodes exchange configurations.
  bool agree(Peer& from, ShardId shard, Revision epoch);

  // To the holders of all the shard's seats but those of `skipped`, and but the dead. A replaced holder's
  // successor gets it instead, since it may have fetched a route.
  template <typename Message>
  void send(ShardId shard, const Message& message, SiteSet skipped = {}, bool overdue = false) {
    for (SiteId site = 0; site < node_.settings.sites; ++site) {
      Peer* peer = skipped.has(site) ? nullptr : node_.peers.find(holder(shard, site));
      if (peer != nullptr && peer->replaced) peer = node_.peers.find(successor(shard, site));
      if (peer == nullptr || node_.peers.health(*peer) == Health::kDead) continue;
      overdue ? node_.transport.send_on(Channel::kTunnel, *peer, message)
              : node_.transport.send(*peer, message);
    }
  }
  template <typename Message>
  void send_to_panel(ShardId shard, const Message& message, SiteSet skipped = {}, bool overdue = false) {
    send(shard, message, skipped | ~panel(shard).voters, overdue);
  }

  void serialize(Archive& archive);

 private:
  using Succession = std::pair<Revision, Revision>;  // One tenure lasted from the first to the second.

  // A peer has told us of a seat that is ours. There will be more, and etcd may be slow to say which.
  struct NewSeat {
    NodeId from = NodeId::kNone;
    Revision since = Revision::kNone;
    std::optional<Time> ask_at;
  };

  NodeId successor(ShardId shard, SiteId site) const;
  void note_successions(SiteId site, const std::shared_ptr<const Seating>& seating);
  void adopt(ShardId shard, std::span<const Seat> seats);
  msg::Config config_of(ShardId shard) const;

  void look_for_new_seats();

  Node& node_;
  std::function<void(ShardId, Seat)> changed_;
  InternedArray<ShardConfig> configs_;
  std::array<std::shared_ptr<const Seating>, kMaxSites> seatings_;
  std::array<std::vector<Succession>, kMaxSites> successions_;  // By shard, once the site has had one.
  // Then any new seat is such news, since nothing asks again if the home of an address has been replaced.
  bool places_addresses_;
  NewSeat new_seat_;
  uint64_t changes_ = 0;
  Revision newest_seating_ = Revision::kNone;
  Time look_at_{};
  size_t looked_ = 0;
  NodeId better_informed_ = NodeId::kNone;  // A forwarder that knows more than our membership.
};

}  // namespace ff
