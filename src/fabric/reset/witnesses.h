// A silent host's client may be reset only if no other host has its tuple. The forwarder that has seen it
// asks one home: see lookup/pending_resets.h. That home asks the voters, and sends back what they have
// witnessed. Each voter keeps a copy of the client's number, which stops its probes and lets it take over if
// that forwarder fails. Nothing here is ever sent again.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <boost/container/flat_map.hpp>

#include "fabric/connection/moved_packets.h"
#include "fabric/lookup/lookups.h"
#include "fabric/lookup/minders.h"

namespace ff {

class Witnesses {
 public:
  Witnesses(Node& node, Home& home, Lookups& lookups) : node_(node), home_(home), lookups_(lookups) {}

  // False if the packet is to go its usual way.
  bool take(const msg::Moved& moved);
  void on_lost(Peer& owner, const msg::Lost& lost);
  void on_witness(Peer& home, const msg::Witness& witness);
  void prefetch(const msg::Witnessed& witnessed) const { questions_.prefetch(witnessed.id); }
  void on_witnessed(const Peer& home, const msg::Witnessed& witnessed);
  void on_closed(const msg::Closed& closed);
  void on_brief(const Peer& ingress, const msg::Brief& brief);
  // Rises whenever a client of the shard that had been heard has to speak again.
  uint32_t forgotten(ShardId shard) const { return forgotten_[shard]; }
  bool answers_are_late() const { return lookups_.has_backlog(); }
  // The ingresses keep very many answers to themselves until the quorum is back.
  bool answers_are_kept() const { return lookups_.resets().crowd_awaits_quorum(); }
  Time tick();
  void serialize(Archive& archive);

 private:
  struct Question {
    msg::Finding finding;
    Time at{};
    NodeId owner = NodeId::kNone;  // Until it has been answered.
    SiteSet answered;
    SiteSet voted;  // Of those, the homes that have a vote for the host.
    Quorum panel;

    void serialize(Archive& archive) { archive(finding, at, owner, answered, voted, panel); }
  };
  struct Copy {  // Of what `owner` will reset a client with.
    Flow flow;
    bool counts;  // It is one of its host's `uncounted`.
    uint32_t ack;
    NodeId owner;
    Time at;
  };
  struct Host {
    LongQueue<Copy> witnessed;
    LongQueue<Copy> briefed;  // Those are of cases, which end sooner.
    // The resets that its verdict will bring, if this home counts them.
    std::map<ServiceId, uint64_t> uncounted;
    Time undecided_at{};  // When it last had no verdict.
    Time spared_until{};  // Some of those clients are, by a grace.
  };

  SiteSet whom_to_ask(const msg::Lost& lost, ShardId shard, const Minders& minders) const;
  Vote* sole_vote(const Key& key) const;
  bool look_after(const Key& key, NodeId host, uint32_t ack, Time seen_at);
  msg::Witnessed testify(const Key& key, const msg::Witness& witness, bool minds);
  void count(Question& question, SiteId site, const msg::Witnessed& witnessed);
  // Null if no copy can be kept for it.
  Host* keeper_for(NodeId host, NodeId owner);
  void take_over(NodeId host, const Copy& copy);
  void take_over_from_failed();
  // False if the pace has stopped it.
  bool drop_old(NodeId id, Host& host, LongQueue<Copy>& copies, Duration kept_for);
  void probe_again(const Flow& flow, NodeId host);
  void forget(const Key& key, Vote& vote);

  Node& node_;
  Home& home_;
  Lookups& lookups_;
  LongQueue<Question> questions_{node_.first_id};
  boost::container::flat_map<NodeId, Host> hosts_;
  absl::flat_hash_set<NodeId> owners_;  // Of the copies, which are too many to search at each change.
  std::vector<uint32_t> forgotten_ = std::vector<uint32_t>(node_.settings.shards);
  size_t copies_ = 0;
  uint64_t changes_seen_ = 0;
  Time quorum_seen_at_{};
  Time review_at_{};
  TokenBucket pace_{400'000, 1'000};  // So that the work of a host's return does not hold up packets.
};

}  // namespace ff
