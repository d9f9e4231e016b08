// A site's loss leaves millions of TCP clients to be reset, too many for a case each. So the forwarder that
// has seen a silent host's client keeps its number here, and asks a home once to have it witnessed that no
// other host has the tuple: see reset/witnesses.h. That finding does not go stale while the host is silent.
// So the verdict, the client's later packets and any fresh probe are all dealt with here, with no message.
//
// A home answers in order. A question is therefore repeated only when a later one has been answered, and a
// home that is merely behind gets no more work for that.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/container/flat_map.hpp>

#include "fabric/cluster/seats.h"
#include "fabric/lookup/lookup_limits.h"
#include "table/long_queue.h"
#include "table/serial_index.h"

namespace ff {

class PendingResets {
 public:
  struct Sighting {
    Flow flow;
    uint32_t ack = 0;
    NodeId host = NodeId::kNone;
    Time seen_at{};
    uint64_t packet = 0;  // Its id among the passed packets, if it is there.
  };

  // `look_up` takes the clients whose fate is less plain.
  PendingResets(Node& node, const Seats& seats, LookupLimits& limits,
                std::function<void(const Sighting&)> look_up)
      : node_(node), seats_(seats), limits_(limits), look_up_(std::move(look_up)) {}

  // With no quorum in sight there may be no verdict, and each client then needs a case. But most such
  // silences are short, and no case can end a connection in its first second. The wait leaves a case no time
  // to spare, so only a forwarder with many players takes it.
  bool may_expect_quorum() const;
  void note_players(size_t players) { has_many_players_ = players > node_.settings.crowd; }
  bool is_worth_waiting_for(NodeId host) const;
  bool crowd_awaits_quorum() const { return is_crowd() && !node_.peers.has_quorum() && may_expect_quorum(); }

  // Returns the client's silent host if it is being looked after, and otherwise kNone.
  NodeId see_again(const Key& key, uint32_t ack, Time seen_at, bool has_bytes);
  // For a client that see_again() does not know. False if there is no room.
  bool add(const Key& key, const Sighting& sighting);
  // A home has taken the client's packet, and looks after it.
  void add_kept(const Key& key, const Sighting& sighting);
  // Another forwarder has just seen this client, so it needs no more probes from here.
  void on_seen_elsewhere(const Key& key, uint32_t ack);
  // Neither does one that has answered a probe with a RST.
  void on_closed(const msg::Closed& closed);

  // The second reads what the first loads.
  void prefetch(const Key& key) const { ids_.prefetch(key.hash); }
  void prefetch_client(const Key& key) const { clients_.prefetch(newest_id(key)); }
  void prefetch(const msg::Finding& finding) const { clients_.prefetch(finding.id); }
  void on_finding(const Peer& home, const msg::Finding& finding);
  Time tick();
  void serialize(Archive& archive);

 private:
  enum class State : uint8_t {
    kKept,
    kAsked,  // With no tries, its question waits for a quorum.
    kProved,
    kVoid,  // Its host has been back, or the quorum gone. The homes may still leave its probes to us.
    kReset,
    kDone,
  };
  struct Client : Sighting {
    Time added_at{};
    Time tried_at{};  // Its last question or probe, on the awake clock.
    NodeId home = NodeId::kNone;
    State state = State::kDone;
    uint8_t tries = 0;
    Isns isns{};  // To probe it with.

    void serialize(Archive& archive) {
      archive(flow, ack, host, seen_at, packet, added_at, tried_at, home, state, tries, isns);
    }
  };
  struct Host {
    LongQueue<uint64_t> clients;
    Time spared_until = Time::max();   // The first of those that a grace still spares.
    Health health = Health::kSuspect;  // As last acted on. It counts as alive if it is not worth waiting for.
    bool has_unasked = false;
  };
  struct Progress {  // Of one home, on the awake clock.
    Time answered_at{};
    Time answered_up_to{};  // When the latest of those questions was asked.
    Time prodded_at{};
  };

  bool is_crowd() const { return clients_.size() > node_.settings.crowd; }
  Client* find(uint64_t id) const { return clients_.find(id); }
  uint64_t newest_id(const Key& key) const {
    return ids_.find(key.hash, clients_.first_id(), [](uint64_t /*id*/) { return true; }).value_or(0);
  }
  uint64_t id_of(const Key& key, std::optional<uint32_t> ack);
  uint64_t append(const Key& key, const Client& client);
  bool may_ask_about(NodeId id) const;
  void ask_or_wait(uint64_t id, Client& client, ShardId shard);
  void ask(uint64_t id, Client& client, ShardId shard);
  // False if it has to be tried again.
  bool settle(uint64_t id, Client& client);
  void hand_to_lookup(Client& client);
  bool lacks_verdict(NodeId id) const;
  bool keeps_tuples_closed(NodeId host) const;

  void follow_hosts();
  void find_unasked();
  Time ask_unasked();
  Time settle_due();
  // These return whether the client is to stay on their list.
  bool follow_question(uint64_t id, Duration patience);
  bool follow_probe(uint64_t id);
  void review();
  void drop_old();

  Node& node_;
  const Seats& seats_;
  LookupLimits& limits_;
  std::function<void(const Sighting&)> look_up_;
  LongQueue<Client> clients_{node_.first_id};
  SerialIndex ids_;  // The newest for each hash. A clash costs a second question.
  boost::container::flat_map<NodeId, Host> hosts_;
  absl::flat_hash_map<NodeId, Progress> homes_;
  std::vector<std::pair<uint64_t, Time>> asked_;  // With the first question's time, on the awake clock.
  std::vector<uint64_t> probed_;
  LongQueue<uint64_t> due_;      // Their hosts are dead.
  LongQueue<uint64_t> unasked_;  // Their questions may have waited for a quorum, which is back.
  Time review_at_{};
  uint64_t failures_seen_ = 0;
  TokenBucket lookups_{100, 500};     // For questions that are overdue, whatever the reason.
  TokenBucket pace_{400'000, 1'000};  // So that the work of a verdict does not hold up packets.
  bool has_many_players_ = false;
};

}  // namespace ff
