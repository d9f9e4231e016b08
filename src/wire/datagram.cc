#include "wire/datagram.h"

#include <algorithm>
#include <stdexcept>

namespace ff {
namespace {

constexpr size_t kOriginOffset = 3;
constexpr size_t kToOffset = 4;
constexpr size_t kSequenceOffset = 8;
constexpr size_t kFromOffset = 16;  // The nonce begins here.
constexpr size_t kCounterOffset = 20;
constexpr size_t kFlagsOffset = kFixedHeaderBytes;
constexpr uint8_t kReadsShort = 8;

}  // namespace

void begin_datagram(Writer& writer, const Endpoint& sender) {
  writer.clear();
  writer.extend(kFixedHeaderBytes);
  writer.put(sender);
}

Sealer::Sealer(const std::vector<ClusterKey>& keys, uint64_t first_nonce) : nonce_(first_nonce) {
  set_keys(keys);
}

void Sealer::set_keys(const std::vector<ClusterKey>& keys) {
  if (keys.empty()) throw std::invalid_argument("a node needs a cluster key");
  keys_.clear();
  for (const ClusterKey& key : keys) keys_.emplace_back(key);
}

Bytes Sealer::seal(Writer& writer, const Header& header) {
  const Writer::Mark end = writer.mark();
  uint8_t* tag = writer.extend(kTagBytes);
  const MutableBytes datagram = writer.bytes();
  writer.rewind(end);

  datagram[kVersionOffset] = kWireVersion;
  datagram[kChannelOffset] = static_cast<uint8_t>(header.channel);
  datagram[kSiteOffset] = header.via;
  datagram[kOriginOffset] = header.site;
  store_be(&datagram[kToOffset], static_cast<uint32_t>(header.to));
  store_be(&datagram[kSequenceOffset], header.sequence);
  store_be(&datagram[kFromOffset], static_cast<uint32_t>(header.from));
  store_be(&datagram[kCounterOffset], nonce_++);
  datagram[kFlagsOffset] = (datagram[kFlagsOffset] & ~kReadsShort) | (header.reads_short ? kReadsShort : 0);
  keys_.front().sign(&datagram[kFromOffset], datagram.first(end.size), tag);
  return datagram;
}

std::variant<Opened, Unopened> Sealer::open(Bytes datagram) {
  if (!datagram.empty() && datagram[kVersionOffset] != kWireVersion) return Unopened::kUnknownVersion;
  if (datagram.size() < kFixedHeaderBytes + kTagBytes) return Unopened::kTruncated;

  const Bytes signed_part = datagram.first(datagram.size() - kTagBytes);
  const bool authentic = std::ranges::any_of(keys_, [&](Gmac& key) {
    return key.verify(&datagram[kFromOffset], signed_part, &datagram[signed_part.size()]);
  });
  if (!authentic) return Unopened::kUnauthenticated;

  Opened opened{{.channel = Channel{datagram[kChannelOffset]},
                 .via = datagram[kSiteOffset],
                 .site = datagram[kOriginOffset],
                 .to = NodeId{load_be<uint32_t>(&datagram[kToOffset])},
                 .sequence = load_be<uint64_t>(&datagram[kSequenceOffset]),
                 .from = NodeId{load_be<uint32_t>(&datagram[kFromOffset])}}};
  Reader reader(signed_part.subspan(kFixedHeaderBytes));
  reader.get(opened.sender);
  if (!reader.ok() || datagram[kChannelOffset] >= kChannels) return Unopened::kMalformed;
  opened.header.reads_short = (datagram[kFlagsOffset] & kReadsShort) != 0;
  opened.body = reader.rest();
  return opened;
}

}  // namespace ff
