#include "fabric/connection/joiner.h"

#include "packet/fragment.h"

namespace ff {
namespace {

constexpr size_t kReassemblyBytes = size_t{16} << 20;
constexpr size_t kOwnBytes = size_t{4} << 20;
constexpr size_t kMostWaitingBytes = size_t{1} << 20;  // This also bounds what a flood sends between sites.
constexpr Duration kLocalPatience = 30ms;

}  // namespace

Joiner::Joiner(Node& node, const Seats& seats)
    : node_(node), seats_(seats), own_(kOwnBytes, kDeadline), reassembly_(kReassemblyBytes, kDeadline) {}

Key Joiner::key_of(const Packet& piece) const {
  Flow pieces = piece.flow;
  pieces.client.port = static_cast<uint16_t>(piece.fragment_id);
  pieces.service.port = static_cast<uint16_t>(piece.fragment_id >> 16);
  return node_.hasher.key(pieces);
}

NodeId Joiner::joiner_of(ShardId shard, size_t first_site) const {
  SiteSet draining;
  for (SiteId site = 0; site < node_.settings.sites; ++site) {
    const Peer* home = node_.peers.find(seats_.holder(shard, site));
    draining.set(site, home != nullptr && home->draining());
  }
  const NodeId home = seats_.first_live_home(shard, first_site, draining);
  return home != NodeId::kNone ? home : seats_.first_live_home(shard, first_site);
}

std::optional<Bytes> Joiner::take(const Packet& piece, Time received) {
  Time& joined_until = joined_until_[key_of(piece).hash];
  if (const std::optional<Bytes> whole = own_.add(piece, node_.now())) {
    joined_until = node_.now() + kDeadline;
    return marked_as_joined(*whole, marked_);
  }
  if (node_.now() < joined_until) return std::nullopt;
  const Ballot dated = node_.clocks.ballot() - (node_.now() - received);
  fresh_.add({node_.now(), dated, {piece.bytes.begin(), piece.bytes.end()}});
  if (fresh_.bytes >= kMostWaitingBytes) pass_on_fresh();
  return std::nullopt;
}

void Joiner::pass_on_fresh() {
  while (const std::optional<Piece> piece = fresh_.take_if_came_by(node_.now())) {
    if (const Packet packet = piece->packet(); own_.unfinished(packet)) pass_on(packet, piece->received);
  }
}

void Joiner::pass_on(const Packet& piece, Ballot received) {
  const NodeId home = joiner_of(key_of(piece).shard, node_.self.site);
  if (home == NodeId::kNone) return node_.counters.add(Counter::kDropNoRoute);
  node_.transport.send(home, msg::Fragment{received, piece.bytes});
}

std::optional<Bytes> Joiner::join(const msg::Fragment& fragment) {
  if (fragment.received + kDeadline <= node_.clocks.ballot()) {
    node_.counters.add(Counter::kDropTooOld);
    return std::nullopt;
  }
  const Packet piece = parse_packet(fragment.packet, Direction::kToServer);
  if (piece.kind != PacketKind::kFragment) return std::nullopt;
  const std::optional<Bytes> whole = reassembly_.add(piece, node_.now());
  if (whole) return marked_as_joined(*whole, marked_);
  waiting_.add({node_.now(), fragment.received, {piece.bytes.begin(), piece.bytes.end()}});
  return std::nullopt;
}

Time Joiner::tick() {
  pass_on_fresh();
  while (std::optional<Piece> piece = waiting_.take_if_came_by(node_.now() - kLocalPatience)) {
    const Packet packet = piece->packet();
    if (!reassembly_.unfinished(packet)) continue;
    const ShardId shard = key_of(packet).shard;
    const NodeId home = joiner_of(shard, shard);
    if (home != node_.self.id) node_.transport.send(home, msg::Fragment{piece->received, packet.bytes});
    overdue_.add(std::move(*piece));
  }
  while (overdue_.take_if_came_by(node_.now() - kDeadline)) {
  }
  return waiting_.pieces.empty() ? Time::max() : waiting_.pieces.front().came + kLocalPatience;
}

// A successor joins the unfinished packets' pieces anew.
void Joiner::serialize(Archive& archive) {
  archive(fresh_.pieces, fresh_.bytes);
  for (const Piece& piece : fresh_.pieces) {
    Archive::require(piece.packet().kind == PacketKind::kFragment);
    if (archive.loading()) own_.add(piece.packet(), piece.came);
  }
  for (Pieces* kept : {&overdue_, &waiting_}) {
    std::vector<Piece> unfinished;
    std::ranges::copy_if(kept->pieces, std::back_inserter(unfinished),
                         [&](const Piece& piece) { return reassembly_.unfinished(piece.packet()); });
    archive(unfinished);
    if (!archive.loading()) continue;
    for (Piece& piece : unfinished) {
      Archive::require(piece.packet().kind == PacketKind::kFragment);
      reassembly_.add(piece.packet(), piece.came);
      kept->add(std::move(piece));
    }
  }
}

void Joiner::Pieces::add(Piece piece) {
  if (bytes >= kMostWaitingBytes) return;
  bytes += piece.bytes.size();
  pieces.push_back(std::move(piece));
}

std::optional<Joiner::Piece> Joiner::Pieces::take_if_came_by(Time time) {
  if (pieces.empty() || pieces.front().came > time) return std::nullopt;
  Piece piece = std::move(pieces.front());
  pieces.pop_front();
  bytes -= piece.bytes.size();
  return piece;
}

}  // namespace ff
