#include "fabric/connection/joiner.h"

#include "packet/fragment.h"
#include "packet/headers.h"

namespace ff {
namespace {

constexpr Duration kLocalPatience = 30ms;
constexpr uint32_t kMostWaitsInVain = 4;  // In a row. Fewer may be for lost pieces.

bool is_first(const Packet& piece) { return headers::read_ip(piece.bytes).fragment_offset == 0; }

NodeId live_home(const Node& node, const Seats& seats, ShardId shard, size_t first_site) {
  SiteSet draining;
  for (SiteId site = 0; site < node.settings.sites; ++site) {
    const Peer* home = node.peers.find(seats.holder(shard, site));
    draining.set(site, home != nullptr && home->draining());
  }
  const NodeId home = seats.first_live_home(shard, first_site, draining);
  return home != NodeId::kNone ? home : seats.first_live_home(shard, first_site);
}

}  // namespace

Joiner::Joiner(Node& node, const Seats& seats)
    : Joiner(node, std::bind_front(live_home, std::cref(node), std::cref(seats))) {}

ShardId Joiner::shard_of(const Packet& piece) const {
  Flow pieces = piece.flow;
  pieces.client.port = static_cast<uint16_t>(piece.fragment_id);
  pieces.service.port = static_cast<uint16_t>(piece.fragment_id >> 16);
  return bucket_of(node_.hasher.hash(pieces), node_.settings.shards);  // A startup forwarder has no map.
}

Joiner::Habit& Joiner::habit_of(const Packet& piece) {
  return habits_[node_.hasher.key({{piece.flow.client.address}, {piece.flow.service.address}}).hash];
}

std::optional<Bytes> Joiner::take(const Packet& piece, Time received) {
  Habit& habit = habit_of(piece);
  const bool has_begun = begun_.unfinished(piece);
  const bool is_alone = !has_begun && !leaving_.unfinished(piece);
  if (!is_first(piece)) {
    habit.firsts_in_vain = 0;
    if (is_alone) habit.lacks_first = piece.fragment_id;
  } else if (habit.lacks_first == piece.fragment_id) {
    habit.others_in_vain = 0;
  }
  const uint32_t in_vain = is_first(piece) ? habit.firsts_in_vain : habit.others_in_vain;
  const bool stays = has_begun || (is_alone && in_vain < kMostWaitsInVain);
  return add(stays ? begun_ : leaving_, piece, node_.clocks.ballot() - (node_.now() - received));
}

// An earlier process under this id may have joined a piece from before our start, and a startup forwarder
// neither has nor leaves replay windows. Until our clock has caught up, no piece's age can be told.
bool Joiner::may_be_a_copy(const msg::Fragment& fragment) const {
  if (!started_at_ || node_.now() - *started_at_ >= kDeadline) return false;
  const Ballot now = node_.clocks.ballot();
  return fragment.received + (node_.now() - *started_at_) < now || fragment.received > now + kBeat;
}

std::optional<Bytes> Joiner::join(const msg::Fragment& fragment) {
  if (fragment.received + kDeadline <= node_.clocks.ballot() || may_be_a_copy(fragment)) {
    node_.counters.add(Counter::kDropTooOld);
    return std::nullopt;
  }
  const Packet piece = parse_packet(fragment.packet, Direction::kToServer);
  if (piece.kind != PacketKind::kFragment) return std::nullopt;
  const ShardId shard = shard_of(piece);
  const bool is_last = joiner_of_(shard, shard) == node_.self.id;
  return add(is_last ? as_last_home_ : as_local_home_, piece, fragment.received);
}

std::optional<Bytes> Joiner::add(Reassembly& place, const Packet& piece, Ballot received) {
  const std::optional<Bytes> whole = place.add(piece, node_.now(), static_cast<uint64_t>(received));
  return whole ? std::optional(marked_as_joined(*whole, marked_)) : std::nullopt;
}

void Joiner::pass_to_local_home(const Reassembly::Piece& piece) {
  send(joiner_of_(shard_of(parse_packet(piece.packet, Direction::kToServer)), node_.self.site), piece);
}

void Joiner::pass_to_last_home(const Reassembly::Piece& piece) {
  if (!between_sites_.open(node_.now())) return node_.counters.add(Counter::kDropNoRoom);
  between_sites_.spend(node_.now(), piece.packet.size());
  const ShardId shard = shard_of(parse_packet(piece.packet, Direction::kToServer));
  send(joiner_of_(shard, shard), piece);
}

void Joiner::send(NodeId home, const Reassembly::Piece& piece) {
  if (home == NodeId::kNone) return node_.counters.add(Counter::kDropNoRoute);
  node_.transport.send(home, msg::Fragment{Ballot{piece.stamp}, piece.packet});
}

Time Joiner::tick() {
  const Time overdue = node_.now() - kLocalPatience;
  leaving_.take_out_begun_by(node_.now(), std::bind_front(&Joiner::pass_to_local_home, this));
  begun_.take_out_begun_by(overdue, [this](const Reassembly::Piece& piece) {
    const Packet packet = parse_packet(piece.packet, Direction::kToServer);
    Habit& habit = habit_of(packet);
    if (is_first(packet)) ++habit.firsts_in_vain;
    if (!headers::read_ip(packet.bytes).more_fragments) ++habit.others_in_vain;
    pass_to_local_home(piece);
  });
  as_local_home_.take_out_begun_by(overdue, std::bind_front(&Joiner::pass_to_last_home, this));
  Time due = Time::max();
  for (const std::optional<Time> oldest : {begun_.oldest(), as_local_home_.oldest()}) {
    if (oldest) due = std::min(due, *oldest + kLocalPatience);
  }
  return due;
}

// A successor joins the unfinished packets' pieces anew.
void Joiner::serialize(Archive& archive) {
  if (archive.loading()) started_at_.reset();
  for (Reassembly* place : {&begun_, &leaving_, &as_local_home_, &as_last_home_}) {
    std::vector<Reassembly::Piece> pieces;
    place->each([&](const Reassembly::Piece& piece) { pieces.push_back(piece); });
    archive(pieces);
    if (!archive.loading()) continue;
    for (const Reassembly::Piece& piece : pieces) {
      const Packet packet = parse_packet(piece.packet, Direction::kToServer);
      Archive::require(packet.kind == PacketKind::kFragment);
      place->add(packet, piece.began, piece.stamp);
    }
  }
}

}  // namespace ff
