#include "fabric/ingress/joiner.h"

namespace ff {
namespace {

constexpr size_t kReassemblyBytes = size_t{16} << 20;
constexpr size_t kMostWaitingBytes = size_t{1} << 20;  // This also bounds what a flood sends between sites.
constexpr Duration kLocalPatience = 30ms;

}  // namespace

Joiner::Joiner(Node& node, const Seats& seats)
    : node_(node), seats_(seats), reassembly_(kReassemblyBytes, kDeadline) {}

ShardId Joiner::shard_of(const Packet& piece) const {
  Flow pieces = piece.flow;
  pieces.client.port = static_cast<uint16_t>(piece.fragment_id);
  pieces.service.port = static_cast<uint16_t>(piece.fragment_id >> 16);
  return node_.hasher.key(pieces).shard;
}

void Joiner::pass_on(const Packet& piece, Time received) {
  const NodeId home = seats_.first_live_home(shard_of(piece), node_.self.site);
  if (home == NodeId::kNone) return node_.counters.add(Counter::kDropNoRoute);
  node_.post.send(home, msg::Fragment{node_.clocks.ballot() - (node_.now() - received), piece.bytes});
}

std::optional<Bytes> Joiner::join(const msg::Fragment& fragment) {
  if (fragment.received + kDeadline <= node_.clocks.ballot()) {
    node_.counters.add(Counter::kDropTooOld);
    return std::nullopt;
  }
  const Packet piece = parse_packet(fragment.packet, Direction::kToServer);
  if (piece.kind != PacketKind::kFragment) return std::nullopt;
  const std::optional<Bytes> whole = reassembly_.add(piece, node_.now());
  if (!whole && waiting_bytes_ < kMostWaitingBytes) {
    waiting_.push_back(
        {node_.now() + kLocalPatience, fragment.received, {piece.bytes.begin(), piece.bytes.end()}});
    waiting_bytes_ += piece.bytes.size();
  }
  return whole;
}

Time Joiner::tick() {
  for (; !waiting_.empty() && waiting_.front().due <= node_.now(); waiting_.pop_front()) {
    const Waiting& waiting = waiting_.front();
    waiting_bytes_ -= waiting.bytes.size();
    const Packet piece = parse_packet(waiting.bytes, Direction::kToServer);
    if (!reassembly_.unfinished(piece)) continue;
    const ShardId shard = shard_of(piece);
    const NodeId home = seats_.first_live_home(shard, shard);
    if (home != node_.self.id) node_.post.send(home, msg::Fragment{waiting.received, piece.bytes});
  }
  return waiting_.empty() ? Time::max() : waiting_.front().due;
}

}  // namespace ff
