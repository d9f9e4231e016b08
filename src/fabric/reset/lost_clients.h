// Resets the TCP clients of a dead host with no case for each, since a site's loss has millions. The local
// home notes a client's number, and asks the other homes to witness that the silent host alone has votes for
// the tuple. They keep a copy of the client's number, which stops their probes and lets them take over if
// that home fails. The client's packets wait at their ingress, which looks up whatever is less plain than
// that.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <map>

#include "fabric/connection/moved_packets.h"
#include "fabric/lookup/lookups.h"

namespace ff {

class LostClients {
 public:
  LostClients(Node& node, Home& home, Lookups& lookups) : node_(node), home_(home), lookups_(lookups) {}

  // False if the packet is to go its usual way.
  bool take(const msg::Moved& moved);
  void on_lost(Peer& ingress, const msg::Lost& lost);
  void on_witness(Peer& home, const msg::Witness& witness);
  void prefetch(const msg::Witnessed& witnessed);
  void on_witnessed(const Peer& home, const msg::Witnessed& witnessed);
  void on_brief(const Peer& ingress, const msg::Brief& brief);
  void on_repeat(const msg::Repeat& repeat);
  Time repeat_resets();
  // Rises whenever a client of the shard that had been heard has to speak again.
  uint32_t forgotten(ShardId shard) const { return forgotten_[shard]; }
  Time tick();
  void serialize(Archive& archive) { archive(hosts_, next_id_, entries_, changes_seen_); }

 private:
  struct Note {
    SiteSet answered;
    SiteSet voted;  // Of those, the homes that have a vote for the host.
    Quorum panel;
    bool open = false;  // Until it is settled.
    Flow flow;
    uint32_t ack = 0;
    Time at{};
    NodeId ingress = NodeId::kNone;
    Ballot received{};
    uint64_t packet = 0;  // Its id at the ingress, if that has a copy.

    void serialize(Archive& archive) {
      archive(flow, ack, at, open, answered, voted, panel, ingress, received, packet);
    }
  };
  struct Copy {  // Of what `owner` will reset a client with.
    Flow flow;
    uint32_t ack;
    NodeId owner;
    Time at;
  };
  struct Host {
    std::deque<Note> notes;  // By id, like the two places in it that follow.
    uint64_t first_id = 0;
    uint64_t overdue_up_to = 0;
    uint64_t decided_up_to = 0;
    std::deque<Copy> copies;
    absl::flat_hash_set<NodeId> owners;  // Of the copies, which are too many to search at each change.

    uint64_t end_id() const { return first_id + notes.size(); }
    Note* find(uint64_t id) { return id - first_id < notes.size() ? &notes[id - first_id] : nullptr; }
    void serialize(Archive& archive) {
      archive(notes, first_id, overdue_up_to, decided_up_to, copies);
      for (const Copy& copy : copies) owners.insert(copy.owner);
    }
  };

  Host& host_of(NodeId id);
  bool has_room() const;
  Vote* sole_vote(const Key& key) const;
  NodeId look_after(NodeId ingress, const Key& key, const msg::Lost& lost);
  bool keeps_tuples_closed(NodeId host) const;
  void reset(NodeId host, const Note& note, Proof proof);
  void take_over(const Key& key, Route route, uint32_t ack);
  void look_up(const Key& key, Route route, uint32_t ack);
  Note& add_note(const Key& key, Vote& vote, uint32_t ack);
  bool keep_copy(NodeId host, const Copy& copy);
  void take_over_from_failed();
  Time serve(NodeId id, Host& host);
  // False if the pace has stopped them.
  bool drop_old_notes(NodeId id, Host& host, bool gives_up);
  bool drop_old_copies(NodeId id, Host& host, bool gives_up);
  Time end_all_proved(NodeId id, Host& host);
  Time give_back_overdue(NodeId id, Host& host, Duration patience);
  Time next_turn() const { return pace_.opens_at() + 1ms; }
  static bool is_proved(const Note& note);
  bool end_if_proved(NodeId host, Note& note);
  void probe_afresh(const Flow& flow, NodeId host);
  void give_back(NodeId host, Note& note);
  void drop_oldest_note(NodeId id, Host& host);
  void forget(const Key& key, Vote& vote);
  void probe_again(const Flow& flow, NodeId host);

  Node& node_;
  Home& home_;
  Lookups& lookups_;
  std::map<NodeId, Host> hosts_;
  std::vector<uint32_t> forgotten_ = std::vector<uint32_t>(node_.settings.shards);
  // By a tuple's hash, the low bits of the id of its last note. A clash costs a second question.
  ZeroedArray<uint32_t, size_t{1} << 16> newest_;
  uint64_t next_id_ = 0;
  size_t entries_ = 0;
  uint64_t changes_seen_ = 0;
  Time quorum_seen_at_{};
  TokenBucket pace_{400'000, 1'000};  // So that the work of a verdict or a recovery does not hold up packets.
};

}  // namespace ff
