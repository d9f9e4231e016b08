#include "fabric/connection/joiner.h"

#include "packet/fragment.h"
#include "packet/headers.h"

namespace ff {
namespace {

constexpr Duration kLocalPatience = 30ms;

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
  return node_.hasher.key(pieces).shard;
}

bool& Joiner::is_scattered(const Packet& piece) {
  return scattered_[node_.hasher.key({{piece.flow.client.address}, {piece.flow.service.address}}).hash];
}

std::optional<Bytes> Joiner::take(const Packet& piece, Time received) {
  bool& scattered = is_scattered(piece);
  scattered = scattered && is_first(piece);
  const bool stays = is_first(piece) ? !scattered : begun_.unfinished(piece);
  if (stays) {
    leaving_.take_out(piece, [&](const Reassembly::Piece& early) {
      begun_.add(parse_packet(early.packet, Direction::kToServer), node_.now(), early.stamp);
    });
  }
  return add(stays ? begun_ : leaving_, piece, node_.clocks.ballot() - (node_.now() - received));
}

std::optional<Bytes> Joiner::join(const msg::Fragment& fragment) {
  if (fragment.received + kDeadline <= node_.clocks.ballot()) {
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
    is_scattered(packet) = is_first(packet);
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
