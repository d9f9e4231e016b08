// Pieces are kept as they came, so that memory is charged for what was sent and not for what was claimed.
#include "packet/reassembly.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bitset>
#include <list>
#include <map>
#include <tuple>
#include <vector>

#include "packet/build.h"
#include "packet/headers.h"

namespace ff {
namespace {

// Roughly what the containers spend beside the bytes themselves.
constexpr size_t kPacketOverheadBytes = 256;
constexpr size_t kPieceOverheadBytes = 96;

// The addresses, the fragments' id and, for IPv4, the protocol.
using Key = std::tuple<IpAddress, IpAddress, uint32_t, uint8_t>;

Key key_of(const Packet& fragment, const headers::IpLayer& ip) {
  const Flow& flow = fragment.flow;
  return {flow.client.address, flow.service.address, ip.fragment_id, ip.v4 ? ip.protocol : uint8_t{0}};
}

// The values of the ECN field, which lies in a packet's second byte.
constexpr unsigned kNotEcnCapable = 0;
constexpr unsigned kCongested = 3;
constexpr unsigned ecn_shift(bool v4) { return v4 ? 0 : 4; }

class Partial {
 public:
  Partial(Key key, Time started) : key_(std::move(key)), started_(started) {}

  // False if the fragment contradicts those before it (RFC 5722).
  bool add(const Packet& fragment, const headers::IpLayer& ip, uint64_t stamp) {
    const size_t begin = ip.fragment_offset;
    const size_t end = begin + fragment.payload.size();
    if (!ip.more_fragments) {
      if (length_ != 0 && length_ != end) return false;
      length_ = end;
    }
    const size_t reach = pieces_.empty() ? 0 : end_of(*pieces_.rbegin());
    if (length_ != 0 && std::max(end, reach) > length_) return false;

    const auto next = pieces_.lower_bound(begin);
    if (next != pieces_.end() && next->first < end) {
      return next->first == begin && std::ranges::equal(next->second.payload(), fragment.payload);
    }
    if (next != pieces_.begin() && end_of(*std::prev(next)) > begin) return false;

    const Bytes packet = fragment.bytes.first(ip.header_bytes + fragment.payload.size());
    pieces_.try_emplace(next, begin, Kept{{packet.begin(), packet.end()}, ip.header_bytes, stamp});
    cost_bytes_ += packet.size() + kPieceOverheadBytes;
    received_bytes_ += fragment.payload.size();
    ecn_seen_.set(fragment.bytes[1] >> ecn_shift(ip.v4) & 3U);
    if (begin == 0) keep_header(fragment, ip);
    return true;
  }

  bool complete() const { return received_bytes_ == length_; }

  // False if the packet would be too long, or could not carry a piece's congestion mark (RFC 3168).
  bool join(std::vector<uint8_t>& whole) const {
    if (header_.size() + length_ > kMaxPacketBytes) return false;
    if (ecn_seen_[kCongested] && ecn_seen_[kNotEcnCapable]) return false;
    const bool v4 = std::get<0>(key_).is_v4();
    whole = header_;
    if (ecn_seen_[kCongested]) whole[1] |= kCongested << ecn_shift(v4);
    for (const auto& [offset, piece] : pieces_)
      whole.insert(whole.end(), piece.payload().begin(), piece.payload().end());
    if (v4) {
      store_be(&whole[2], static_cast<uint16_t>(whole.size()));
      store_be<uint16_t>(&whole[6], 0);
      headers::seal_ipv4_header(MutableBytes(whole).first(header_.size()));
    } else {
      store_be(&whole[4], static_cast<uint16_t>(whole.size() - headers::kIpv6Bytes));
    }
    return true;
  }

  const Key& key() const { return key_; }
  void start_again(Time now) { started_ = now; }
  Time started() const { return started_; }
  size_t cost_bytes() const { return cost_bytes_ + header_.size(); }
  void each(Reassembly::Visit visit) const {
    for (const auto& [offset, piece] : pieces_) visit({piece.packet, started_, piece.stamp});
  }

 private:
  struct Kept {
    Bytes payload() const { return Bytes(packet).subspan(header_bytes); }

    std::vector<uint8_t> packet;
    size_t header_bytes;
    uint64_t stamp;
  };
  using Pieces = std::map<size_t, Kept>;  // By offset.

  static size_t end_of(const Pieces::value_type& piece) {
    return piece.first + piece.second.payload().size();
  }

  void keep_header(const Packet& first, const headers::IpLayer& ip) {
    const Bytes header = first.bytes.first(ip.header_bytes - (ip.v4 ? 0 : headers::kFragmentBytes));
    header_.assign(header.begin(), header.end());
    header_[ip.protocol_at] = ip.protocol;
  }

  Key key_;
  Time started_;
  std::vector<uint8_t> header_;
  Pieces pieces_;
  std::bitset<4> ecn_seen_;
  size_t received_bytes_ = 0;
  size_t cost_bytes_ = kPacketOverheadBytes;
  size_t length_ = 0;  // 0 until the last piece has come.
};

}  // namespace

struct Reassembly::State {
  using Position = std::list<Partial>::iterator;

  size_t max_bytes = 0;
  Duration patience{};
  AgeFrom age_from{};
  std::list<Partial> partials;  // Oldest first.
  absl::flat_hash_map<Key, Position> index;
  size_t used_bytes = 0;
  std::vector<uint8_t> whole;

  Position find_or_start(const Key& key, Time now) {
    const auto [entry, fresh] = index.try_emplace(key);
    if (fresh) {
      entry->second = partials.emplace(partials.end(), key, now);
      used_bytes += entry->second->cost_bytes();
    }
    return entry->second;
  }

  void forget(Position partial) {
    used_bytes -= partial->cost_bytes();
    index.erase(partial->key());
    partials.erase(partial);
  }

  void take_out(Position partial, Visit visit) {
    partial->each(visit);
    forget(partial);
  }

  void trim(Time now) {
    while (!partials.empty() && (used_bytes > max_bytes || now - partials.front().started() > patience)) {
      forget(partials.begin());
    }
  }
};

Reassembly::Reassembly(size_t max_bytes, Duration patience, AgeFrom age_from)
    : state_(std::make_unique<State>(
          State{.max_bytes = max_bytes, .patience = patience, .age_from = age_from})) {}

Reassembly::~Reassembly() = default;

std::optional<Bytes> Reassembly::add(const Packet& fragment, Time now, uint64_t stamp) {
  if (fragment.kind != PacketKind::kFragment || fragment.payload.empty()) return std::nullopt;
  const headers::IpLayer ip = headers::read_ip(fragment.bytes);
  if (ip.more_fragments && fragment.payload.size() % 8 != 0) return std::nullopt;

  State& state = *state_;
  state.trim(now);
  const auto partial = state.find_or_start(key_of(fragment, ip), now);
  const size_t cost_before = partial->cost_bytes();
  const bool consistent = partial->add(fragment, ip, stamp);
  state.used_bytes += partial->cost_bytes() - cost_before;
  if (consistent && !partial->complete()) {
    if (state.age_from == AgeFrom::kLatestPiece && partial->cost_bytes() != cost_before) {
      partial->start_again(now);
      state.partials.splice(state.partials.end(), state.partials, partial);
    }
    state.trim(now);
    return std::nullopt;
  }
  const bool joined = consistent && partial->join(state.whole);
  state.forget(partial);
  return joined ? std::optional<Bytes>(state.whole) : std::nullopt;
}

bool Reassembly::unfinished(const Packet& fragment) const {
  return state_->index.contains(key_of(fragment, headers::read_ip(fragment.bytes)));
}

void Reassembly::take_out(const Packet& fragment, Visit visit) {
  const auto found = state_->index.find(key_of(fragment, headers::read_ip(fragment.bytes)));
  if (found != state_->index.end()) state_->take_out(found->second, visit);
}

void Reassembly::take_out_begun_by(Time time, Visit visit) {
  while (!state_->partials.empty() && state_->partials.front().started() <= time)
    state_->take_out(state_->partials.begin(), visit);
}

void Reassembly::each(Visit visit) const {
  for (const Partial& partial : state_->partials) partial.each(visit);
}

std::optional<Time> Reassembly::oldest() const {
  return state_->partials.empty() ? std::nullopt : std::optional(state_->partials.front().started());
}

size_t Reassembly::used_bytes() const { return state_->used_bytes; }

}  // namespace ff
