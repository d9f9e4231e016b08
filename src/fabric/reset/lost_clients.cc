#include "fabric/reset/lost_clients.h"

#include "fabric/base/invariant.h"
#include "fabric/lookup/counted_resets.h"
#include "fabric/lookup/decision.h"

namespace ff {
namespace {

constexpr size_t kMostEntries = size_t{1} << 22;

// A client that was last seen in a site that is silent with its host's may have a whole path there, should
// they be only cut off, and the host only have stalled.
bool may_be_served_unseen(const Node& node, NodeId seen_by, NodeId host_id) {
  const Peer* witness = node.peers.find(seen_by);
  const Peer* host = node.peers.find(host_id);
  if (witness == nullptr || host == nullptr || node.peers.site_alive(witness->info.site)) return false;
  return !node.peers.site_alive(host->info.site) && node.peers.health(*host) != Health::kDead &&
         node.peers.trouble(*host) - node.peers.site_trouble(witness->info.site) <= kOutageAllowed;
}

}  // namespace

// A late answer about an earlier silence must find no note.
LostClients::Host& LostClients::host_of(NodeId id) {
  const auto [place, fresh] = hosts_.try_emplace(id);
  Host& host = place->second;
  if (fresh) host.first_id = host.overdue_up_to = host.decided_up_to = next_id_;
  return host;
}

bool LostClients::has_room() const { return entries_ < kMostEntries; }

// Null unless this home can witness that only a host in trouble has a vote for the tuple, and had admitted
// it.
Vote* LostClients::sole_vote(const Key& key) const {
  Vote* sole = nullptr;
  const Vote* second =
      home_.votes().table().find(key, [&](Vote& vote) { return std::exchange(sole, &vote) != nullptr; });
  if (second != nullptr || sole == nullptr || sole->route().hold == HoldId::kNone) return nullptr;
  return !node_.peers.alive(sole->host) && node_.peers.has_quorum() && home_.is_witness(key.shard) ? sole
                                                                                                   : nullptr;
}

bool LostClients::take(const msg::Moved& moved) {
  if (moved.host != NodeId::kNone || moved.is_copy) return false;
  const Packet packet = parse_packet(moved.packet, Direction::kToServer);
  if (packet.kind != PacketKind::kTcp || !packet.has(tcp::kAck | tcp::kRst)) return false;
  const Key key = node_.hasher.key(packet.flow);
  if (packet.has(tcp::kRst)) {
    if (sole_vote(key) == nullptr || is_too_old(node_, moved.received)) return false;
    node_.counters.add(Counter::kDropNoRoute);
    home_.on_closed({key.flow, packet.seq});
    return true;
  }
  const NodeId host = look_after(moved.ingress, key, {moved.id, key.flow, packet.ack, moved.received});
  if (host != NodeId::kNone) node_.transport.send(moved.ingress, msg::Kept{moved.id, host});
  return host != NodeId::kNone;
}

void LostClients::on_lost(Peer& ingress, const msg::Lost& lost) {
  if (!lost.flow.is_tcp() || look_after(ingress.info.id, node_.hasher.key(lost.flow), lost) == NodeId::kNone)
    node_.transport.send(ingress, msg::Recall{lost.id});
}

// Returns the client's host, or kNone if its packet is to go its usual way.
NodeId LostClients::look_after(NodeId ingress, const Key& key, const msg::Lost& lost) {
  Vote* vote = sole_vote(key);
  if (vote == nullptr || !has_room() || is_too_old(node_, lost.received)) return NodeId::kNone;
  // Only a stay at its ingress can end this client now.
  const Peer* host = node_.peers.find(vote->host);
  if (host != nullptr && node_.peers.health(*host) == Health::kSuspect &&
      node_.peers.trouble(*host) + kSuspectAfter >= kVerdictOverdueAfter)
    return NodeId::kNone;
  Note& note = add_note(key, *vote, lost.ack);
  if (note.ingress == NodeId::kNone) {
    note.ingress = ingress;
    note.received = lost.received;
    note.packet = lost.id;
  }
  return vote->host;
}

void LostClients::take_over(const Key& key, Route route, uint32_t ack) {
  Vote* vote = key.flow.is_tcp() && has_room() ? sole_vote(key) : nullptr;
  if (vote != nullptr && vote->host == route.host) {
    add_note(key, *vote, ack);
  } else {
    look_up(key, route, ack);
  }
}

// The lookup may need the client to speak again.
void LostClients::look_up(const Key& key, Route route, uint32_t ack) {
  if (Vote* vote = home_.votes().find(key, route.host)) forget(key, *vote);
  lookups_.on_silent_client(key, route, {.ack = ack});
}

// A reset rests only on answers that were given after its packet came, so a new number needs new ones.
LostClients::Note& LostClients::add_note(const Key& key, Vote& vote, uint32_t ack) {
  Host& host = host_of(vote.host);
  uint32_t& newest = newest_[key.hash];
  Note* last =
      vote.noted ? host.find(host.first_id + static_cast<uint32_t>(newest - host.first_id)) : nullptr;
  if (last != nullptr && last->open && last->flow == key.flow && last->ack == ack) return *last;

  const uint64_t id = host.end_id();
  newest = static_cast<uint32_t>(id);
  next_id_ = std::max(next_id_, id + 1);
  ++entries_;
  Note& note = host.notes.emplace_back(Note{.open = true, .flow = key.flow, .ack = ack, .at = node_.now()});
  note.panel = home_.seats().panel(key.shard);
  note.answered.add(node_.self.site);
  note.voted.add(node_.self.site);
  vote.heard = vote.noted = true;
  node_.counters.add(Counter::kLookupWitnesses);
  home_.seats().send_to_panel(
      key.shard, msg::Witness{id, key.flow, vote.host, home_.seats().epoch(key.shard), ack}, note.answered);
  return note;
}

void LostClients::on_witness(Peer& home, const msg::Witness& witness) {
  const Key key = node_.hasher.key(witness.flow);
  const bool kept = keep_copy(witness.host, {key.flow, witness.ack, home.info.id, node_.now()});
  msg::Witnessed answer{witness.id, witness.host};
  home_.votes().table().each(key, [&](Vote& vote) {
    (vote.host == witness.host ? answer.voted : answer.rival) = true;
    vote.heard |= kept && vote.host == witness.host;
  });
  if (home_.seats().agree(home, key.shard, witness.epoch) && home_.is_witness(key.shard))
    node_.transport.send(home, answer);
}

void LostClients::prefetch(const msg::Witnessed& witnessed) {
  if (const auto host = hosts_.find(witnessed.host); host != hosts_.end())
    __builtin_prefetch(host->second.find(witnessed.id));
}

void LostClients::on_witnessed(const Peer& home, const msg::Witnessed& witnessed) {
  const auto host = hosts_.find(witnessed.host);
  Note* note = host != hosts_.end() ? host->second.find(witnessed.id) : nullptr;
  if (note == nullptr || !note->open) return;
  if (witnessed.rival) {
    if (!is_proved(*note)) give_back(witnessed.host, *note);
    return;
  }
  note->answered.add(home.info.site);
  if (witnessed.voted) note->voted.add(home.info.site);
  uint64_t& decided_up_to = host->second.decided_up_to;
  if (witnessed.id < decided_up_to && !end_if_proved(witnessed.host, *note)) decided_up_to = witnessed.id;
}

void LostClients::on_brief(const Peer& ingress, const msg::Brief& brief) {
  if (!keep_copy(brief.route.host, {brief.flow, brief.ack, ingress.info.id, node_.now()})) return;
  const Key key = node_.hasher.key(brief.flow);
  if (Vote* vote = home_.votes().find(key, brief.route.host)) vote->heard = true;
  home_.votes().unsettle(key.shard);  // The auditor takes that back if the host is well.
}

bool LostClients::keep_copy(NodeId host, const Copy& copy) {
  if (!has_room() || node_.peers.alive(host)) return false;
  ++entries_;
  Host& silent = host_of(host);
  silent.copies.push_back(copy);
  silent.owners.insert(copy.owner);
  return true;
}

void LostClients::take_over_from_failed() {
  for (auto& [id, host] : hosts_) {
    if (absl::erase_if(host.owners, [&](NodeId owner) { return !node_.peers.alive(owner); }) == 0) continue;
    entries_ -= std::erase_if(host.copies, [&, host_id = id](const Copy& copy) {
      if (node_.peers.alive(copy.owner)) return false;
      if (may_be_served_unseen(node_, copy.owner, host_id)) {
        probe_again(copy.flow, host_id);
      } else {
        take_over(node_.hasher.key(copy.flow), {host_id}, copy.ack);
      }
      return true;
    });
  }
}

bool LostClients::is_proved(const Note& note) {
  return note.voted.size() >= note.panel.witnesses() || note.answered.size() >= note.panel.majority();
}

// False if it has to be tried again.
bool LostClients::end_if_proved(NodeId host, Note& note) {
  if (!note.open || !is_proved(note)) return true;
  const bool dead = node_.peers.proven_health(host) == Health::kDead;
  const Decision decision = decide({.since_own_pause = node_.clocks.since_pause(),
                                    .since_asked = node_.now() - note.at,
                                    .candidates = dead ? Candidates::kDead : Candidates::kSilent,
                                    .tied = note.voted.size() >= note.panel.witnesses(),
                                    .homes_answered = note.answered.size() >= note.panel.majority()});
  if (decision.action == Action::kProbe) {
    note.open = false;
    probe_afresh(note.flow, host);
    return true;
  }
  if (decision.action != Action::kEnd) return false;
  note.open = false;
  reset(host, note, decision.proof);
  return true;
}

// The ingress is nearer to the client, and has another way there. But its copies come later than ours would.
void LostClients::reset(NodeId host, const Note& note, Proof proof) {
  Peer* ingress = note.ingress != node_.self.id ? node_.peers.find(note.ingress) : nullptr;
  const bool ingress_repeats =
      proof == Proof::kDead && ingress != nullptr && node_.peers.alive(*ingress) && keeps_tuples_closed(host);
  reset_for_dead_host(node_, home_.seats(), node_.hasher.key(note.flow), note.ack, proof, host,
                      /*once=*/ingress_repeats);
  if (ingress_repeats) node_.transport.send(*ingress, msg::Repeat{note.flow, note.ack, host});
}

// An ingress may hear the verdict a little later than the home.
bool LostClients::keeps_tuples_closed(NodeId host) const {
  return !node_.peers.alive(host) && !node_.peers.stopped(host);
}

// After a pause, the news that a host has returned or stopped may still be unread.
void LostClients::on_repeat(const msg::Repeat& repeat) {
  if (!repeat.flow.is_tcp() || !keeps_tuples_closed(repeat.host)) return;
  node_.notifier.repeat(repeat.flow, repeat.seq, repeat.host,
                        /*at_once=*/node_.clocks.since_pause() >= kSuspectAfter);
}

Time LostClients::repeat_resets() {
  if (node_.clocks.since_pause() < kSuspectAfter) return node_.now() + kBeat;
  return node_.notifier.repeat_resets(std::bind_front(&LostClients::keeps_tuples_closed, this));
}

// The note is too old to show where the client is. If this probe is lost, the prober's rounds repeat it.
void LostClients::probe_afresh(const Flow& flow, NodeId host) {
  const Key key = node_.hasher.key(flow);
  Vote* vote = home_.votes().find(key, host);
  if (vote != nullptr) forget(key, *vote);
  node_.notifier.probe(flow, vote != nullptr ? vote->isns() : Isns{}, Counter::kProbeDyingHost);
}

// Only its own ingress can see that a client is still cut off, but any can reset it for a dead host.
void LostClients::give_back(NodeId host, Note& note) {
  if (!std::exchange(note.open, false) || node_.peers.alive(host)) return;
  const Key key = node_.hasher.key(note.flow);
  Peer* ingress = note.packet != 0 ? node_.peers.find(note.ingress) : nullptr;
  if (ingress != nullptr) {
    node_.transport.send(
        *ingress,
        msg::Returned{.received = note.received, .hint = home_.hint(*ingress, key), .id = note.packet});
  }
  if (ingress == nullptr || node_.clocks.ballot() >= note.received + (kDeadline - kBeat))
    return look_up(key, {host}, note.ack);
  // That ingress may fail before it has briefed the homes.
  keep_copy(host, {note.flow, note.ack, note.ingress, node_.now()});
}

void LostClients::probe_again(const Flow& flow, NodeId host) {
  if (node_.peers.health(host) == Health::kDead) return;
  const Key key = node_.hasher.key(flow);
  home_.votes().table().each(key, [&](Vote& vote) { forget(key, vote); });
}

void LostClients::forget(const Key& key, Vote& vote) {
  vote.heard = false;
  ++forgotten_[key.shard];
}

void LostClients::drop_oldest_note(NodeId id, Host& host) {
  probe_again(host.notes.front().flow, id);
  --entries_;
  host.notes.pop_front();
  ++host.first_id;
  host.overdue_up_to = std::max(host.overdue_up_to, host.first_id);
  host.decided_up_to = std::max(host.decided_up_to, host.first_id);
}

bool LostClients::drop_old_notes(NodeId id, Host& host, bool gives_up) {
  while (!host.notes.empty() && (gives_up || node_.now() - host.notes.front().at >= kCaseLasts)) {
    if (gives_up && !pace_.take(node_.now())) return false;
    if (gives_up) give_back(id, host.notes.front());
    drop_oldest_note(id, host);
  }
  return true;
}

bool LostClients::drop_old_copies(NodeId id, Host& host, bool gives_up) {
  for (; !host.copies.empty(); --entries_) {
    // One that came with no quorum in sight is of a case, which goes on without.
    const Time at = host.copies.front().at;
    const bool is_void = gives_up && (node_.peers.alive(id) || at <= quorum_seen_at_);
    if (!is_void && node_.now() - at < kAnswerDue) break;
    if (is_void && !pace_.take(node_.now())) return false;
    probe_again(host.copies.front().flow, id);
    host.copies.pop_front();
  }
  return true;
}

Time LostClients::end_all_proved(NodeId id, Host& host) {
  for (; host.decided_up_to < host.end_id(); ++host.decided_up_to) {
    Note& note = *host.find(host.decided_up_to);
    if (note.open && !pace_.take(node_.now())) return next_turn();
    if (!end_if_proved(id, note)) return node_.now() + kBeat;
  }
  return Time::max();
}

Time LostClients::give_back_overdue(NodeId id, Host& host, Duration patience) {
  const Time now = node_.now();
  for (; host.overdue_up_to < host.end_id(); ++host.overdue_up_to) {
    Note& note = *host.find(host.overdue_up_to);
    if (!note.open || is_proved(note)) continue;
    if (now < note.at + patience || node_.load.inbox_behind()) return std::max(note.at + patience, now + 1ms);
    if (!pace_.take(now)) return next_turn();
    give_back(id, note);
  }
  return Time::max();
}

Time LostClients::serve(NodeId id, Host& host) {
  const Health health = node_.peers.health(id);
  // With no quorum in sight there may be no verdict.
  const bool gives_up = health == Health::kAlive || (health == Health::kSuspect && !node_.peers.has_quorum());
  if (!drop_old_notes(id, host, gives_up) || !drop_old_copies(id, host, gives_up)) return next_turn();
  if (host.notes.empty()) return Time::max();

  // Beside a dark voter, a small panel's other two may be far apart.
  const Duration patience =
      patience_for(node_.peers.membership()->panels->are_partial ? node_.peers.longest_round_trip()
                                                                 : node_.peers.roll_round_trip());
  if (health == Health::kDead) {
    const Time due = end_all_proved(id, host);
    return due != Time::max() ? due : give_back_overdue(id, host, patience);
  }
  host.decided_up_to = host.first_id;
  if (Peer* silent = node_.peers.find(id); take_turn_to_ask(node_, *silent))
    node_.transport.send(*silent, msg::Query{0, host.notes.back().flow, msg::Asker::kHome});
  // The homes may only be busy, and lookups would make that worse.
  return give_back_overdue(id, host, std::max(patience, kDeadline / 2));
}

Time LostClients::tick() {
  if (std::exchange(changes_seen_, node_.peers.changes()) != node_.peers.changes()) take_over_from_failed();
  if (node_.peers.has_quorum()) quorum_seen_at_ = node_.now();
  Time due = Time::max();
  for (auto& [id, host] : hosts_) due = std::min(due, serve(id, host));
  std::erase_if(hosts_,
                [](const auto& host) { return host.second.notes.empty() && host.second.copies.empty(); });
  invariant(!hosts_.empty() || entries_ == 0, "no client waits, so none is counted");
  return due;
}

}  // namespace ff
