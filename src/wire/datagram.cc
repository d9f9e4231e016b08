#include "wire/datagram.h"

#include <sodium.h>

#include <algorithm>
#include <stdexcept>

#include "hashing/mix.h"

namespace ff {
namespace {

constexpr size_t kToOffset = 4;
constexpr size_t kSequenceOffset = 8;
constexpr size_t kFromOffset = 16;         // The nonce begins here.
constexpr size_t kDestinationOffset = 20;  // The counter follows.
constexpr unsigned kCounterBits = 48;
constexpr size_t kPingOffset = 28;
constexpr size_t kPongOffset = 29;
constexpr size_t kLengthOffset = 30;
constexpr size_t kSaltOffset = 32;
static_assert(kSaltOffset + sizeof(Salt) == kFixedHeaderBytes);

// More than one node can have as live peers. Those of ended processes go when it is reached.
constexpr size_t kMostKeys = kMaxSites * (kMaxForwardersPerSite + kMaxHostsPerSite);

Gmac derive(const ClusterKey& cluster, const Salt& salt) {
  ClusterKey key;
  crypto_generichash(key.data(), key.size(), salt.data(), salt.size(), cluster.data(), cluster.size());
  return Gmac(key);
}

// One whose length is impossible stays whole, and its tag will not fit.
Bytes without_padding(Bytes datagram) {
  if (datagram.size() < kFixedHeaderBytes) return datagram;
  const size_t length = load_be<uint16_t>(&datagram[kLengthOffset]);
  return length >= kFixedHeaderBytes + kTagBytes && length <= datagram.size() ? datagram.first(length)
                                                                              : datagram;
}

}  // namespace

uint16_t digest_of(const Endpoint& destination) {
  const uint8_t* address = destination.address.bytes.data();
  const uint64_t mixed = remix(remix(load_be<uint64_t>(address)) + load_be<uint64_t>(address + 8));
  return static_cast<uint16_t>((mixed % UINT16_MAX + destination.port) % UINT16_MAX + 1);
}

void begin_datagram(Writer& writer, const Endpoint& sender) {
  writer.clear();
  writer.extend(kFixedHeaderBytes);
  writer.put(sender);
}

Sealer::Sealer(const std::vector<ClusterKey>& keys) {
  set_keys(keys);
  draw_salt();
}

void Sealer::draw_salt() {
  randombytes_buf(salt_.data(), salt_.size());
  counter_ = 0;
  own_ = std::make_unique<Gmac>(derive(keys_.front(), salt_));
}

void Sealer::set_keys(const std::vector<ClusterKey>& keys) {
  if (keys.empty()) throw std::invalid_argument("a node needs a cluster key");
  if (keys == keys_) return;
  keys_ = keys;
  own_ = std::make_unique<Gmac>(derive(keys.front(), salt_));
  others_.clear();
}

Bytes Sealer::seal(Writer& writer, const Header& header) {
  if (counter_ >> kCounterBits != 0) draw_salt();
  const Writer::Mark end = writer.mark();
  uint8_t* tag = writer.extend(kTagBytes);
  const MutableBytes datagram = writer.bytes();
  writer.rewind(end);

  datagram[kVersionOffset] = kWireVersion;
  datagram[kChannelOffset] = static_cast<uint8_t>(header.channel);
  datagram[kSiteOffset] = header.site;
  datagram[kDscpOffset] = header.dscp;
  store_be(&datagram[kToOffset], static_cast<uint32_t>(header.to));
  store_be(&datagram[kSequenceOffset], header.sequence);
  store_be(&datagram[kFromOffset], static_cast<uint32_t>(header.from));
  store_be(&datagram[kDestinationOffset], uint64_t{header.destination} << kCounterBits | counter_++);
  datagram[kPingOffset] = header.ping;
  datagram[kPongOffset] = header.pong;
  store_be(&datagram[kLengthOffset], static_cast<uint16_t>(datagram.size()));
  std::ranges::copy(salt_, &datagram[kSaltOffset]);
  own_->sign(&datagram[kFromOffset], datagram.first(end.size), tag);
  return datagram;
}

bool Sealer::is_authentic(Bytes datagram) {
  const Bytes signed_part = datagram.first(datagram.size() - kTagBytes);
  const auto verifies = [&](Gmac& key) {
    return key.verify(&datagram[kFromOffset], signed_part, &datagram[signed_part.size()]);
  };
  Salt salt;
  std::copy_n(&datagram[kSaltOffset], salt.size(), salt.begin());
  const auto known = others_.find(salt);
  if (known != others_.end() && verifies(known->second)) return true;
  // A known sender may have changed to another of the cluster's keys.
  for (const ClusterKey& cluster : keys_) {
    Gmac key = derive(cluster, salt);
    if (!verifies(key)) continue;
    if (others_.size() >= kMostKeys) others_.clear();
    others_.insert_or_assign(salt, std::move(key));
    return true;
  }
  return false;
}

std::variant<Opened, Unopened> Sealer::open(Bytes datagram) {
  datagram = without_padding(datagram);
  const bool has_tag =
      datagram.size() >= kFixedHeaderBytes + kTagBytes && datagram[kVersionOffset] == kWireVersion;
  if (has_tag && !is_authentic(datagram)) return Unopened::kUnauthenticated;
  return read_unchecked(datagram);
}

std::variant<Opened, Unopened> read_unchecked(Bytes datagram) {
  datagram = without_padding(datagram);
  if (!datagram.empty() && datagram[kVersionOffset] != kWireVersion) return Unopened::kUnknownVersion;
  if (datagram.size() < kFixedHeaderBytes + kTagBytes) return Unopened::kTruncated;

  Opened opened{{.channel = Channel{datagram[kChannelOffset]},
                 .site = datagram[kSiteOffset],
                 .to = NodeId{load_be<uint32_t>(&datagram[kToOffset])},
                 .sequence = load_be<uint64_t>(&datagram[kSequenceOffset]),
                 .from = NodeId{load_be<uint32_t>(&datagram[kFromOffset])},
                 .dscp = datagram[kDscpOffset],
                 .ping = datagram[kPingOffset],
                 .pong = datagram[kPongOffset],
                 .destination = load_be<uint16_t>(&datagram[kDestinationOffset])}};
  Reader reader(datagram.first(datagram.size() - kTagBytes).subspan(kFixedHeaderBytes));
  reader.get(opened.sender);
  if (!reader.ok() || datagram[kChannelOffset] >= kChannels) return Unopened::kMalformed;
  opened.body = reader.rest();
  return opened;
}

}  // namespace ff
