#include "lab/traffic/plain_packets.h"

#include "lab/rules/socket_marks.h"
#include "lab/scenario/scenario.h"
#include "lab/traffic/packet_format.h"
#include "lab/traffic/tuples.h"

namespace ff::lab {
namespace {

using format::TagWords;

constexpr uint64_t kHopLimit = 64;
constexpr size_t kTcpHeadBytes = headers::kTcpBytes + format::kTagBytes;
constexpr size_t kDatagramHeadBytes = headers::kUdpBytes + kUdpHeadBytes;

// Checksums are summed from the words' values, before they are stored or after they are loaded.
uint64_t halves(uint64_t word) { return (word >> 32) + static_cast<uint32_t>(word); }

uint16_t folded(uint64_t sum) {
  const auto half = static_cast<uint32_t>((sum + std::rotl(sum, 32)) >> 32);
  return static_cast<uint16_t>((half + std::rotl(half, 16)) >> 16);
}

uint64_t checksum_for(uint64_t sum) { return static_cast<uint16_t>(~folded(sum)); }

uint64_t sum_of(Bytes bytes) { return static_cast<uint16_t>(~Checksum().add(bytes).value()); }

const uint32_t kPlainServiceV4 = format::kServiceAddressV4.low32();
const uint64_t kSumOfV6Addresses = sum_of(format::kServiceAddressV6.bytes) + sum_of(format::kPlayersV6);
const uint64_t kSumOfSynOptions = sum_of(format::kSynOptions);

// The sum of the pattern's bytes before each offset, so that no payload has to be added up.
const std::vector<uint16_t> kPatternSums = [] {
  std::vector<uint16_t> sums(format::kPattern.size() + 1);
  for (size_t i = 0; i < format::kPattern.size(); ++i)
    sums[i + 1] = folded(sums[i] + (uint64_t{format::kPattern[i]} << (i % 2 == 0 ? 8 : 0)));
  return sums;
}();

uint64_t sum_of_stream(size_t offset, size_t length) {
  return (uint64_t{UINT16_MAX} + kPatternSums[offset + length] - kPatternSums[offset]) << (offset % 2 * 8);
}

// A client's number and the service's, in the order of a packet that travels in `direction`; or back.
template <typename Pair>
Pair turned(Pair clients_first, Direction direction) {
  return direction == Direction::kToServer ? clients_first : std::rotl(clients_first, 4 * sizeof(Pair));
}

size_t head_bytes(const Message& message) {
  if (message.tuple.is_udp) return kDatagramHeadBytes;
  return kTcpHeadBytes + (message.has(tcp::kSyn) ? format::kSynOptions.size() : 0);
}

size_t v6_client_at(Direction direction) { return direction == Direction::kToServer ? 8 : 24; }

// Returns the sum of the pseudo-header.
uint64_t write_ip_header(const Message& message, Direction direction, uint64_t inner_bytes, uint8_t* out) {
  const uint64_t protocol = message.tuple.is_udp ? headers::kUdp : headers::kTcp;
  const bool has_marks = message.has_marks && direction == Direction::kToServer;
  if (message.tuple.is_v6) {
    const uint16_t label = has_marks && message.tuple.is_udp ? first_mark(message.tag.conn) : 0;
    store_be(out,
             uint64_t{0x60} << 56 | uint64_t{label} << 32 | inner_bytes << 16 | protocol << 8 | kHopLimit);
    store_be(std::ranges::copy(format::kPlayersV6, out + v6_client_at(direction)).out, message.tuple.address);
    std::ranges::copy(format::kServiceAddressV6.bytes, out + v6_client_at(reverse(direction)));
    return kSumOfV6Addresses + message.tuple.address + protocol + inner_bytes;
  }
  const auto id = static_cast<uint16_t>(has_marks ? first_mark(message.tag.conn) + message.count : 0);
  const uint64_t first = uint64_t{0x45} << 56 | (headers::kIpv4Bytes + inner_bytes) << 32 |
                         uint64_t{id} << 16 | headers::kDontFragment;
  const uint64_t second = kHopLimit << 24 | protocol << 16;
  const uint64_t addresses = turned(uint64_t{message.tuple.address} << 32 | kPlainServiceV4, direction);
  store_be(out, first);
  store_be(out + 8, static_cast<uint32_t>(second | checksum_for(halves(first) + second + halves(addresses))));
  store_be(out + 12, addresses);
  return halves(addresses) + protocol + inner_bytes;
}

void write_tcp_head(const Message& message, uint64_t ports, TagWords tag, uint64_t sum, uint8_t* out) {
  const uint64_t first = ports << 32 | message.seq;
  const uint64_t second = uint64_t{message.ack} << 32 | head_bytes(message) / 4 << 28 |
                          uint64_t{message.flags} << 16 | format::window_of(message);
  if (message.has(tcp::kSyn)) {
    std::ranges::copy(format::kSynOptions, out + kTcpHeadBytes);
    store_be(out + kTcpHeadBytes + format::kMssAt, message.mss);
    sum += kSumOfSynOptions + message.mss;
  }
  store_be(out, first);
  store_be(out + 8, second);
  store_be(out + 16, static_cast<uint32_t>(checksum_for(sum + halves(first) + halves(second)) << 16));
  tag.store(out + headers::kTcpBytes);
}

void write_udp_head(const Message& message, uint64_t ports, TagWords tag, uint64_t sum, uint8_t* out) {
  const uint64_t first = ports << 32 | (kDatagramHeadBytes + message.length) << 16;
  const uint64_t numbers = uint64_t{message.seq} << 32 | message.ack;
  const uint64_t checksum = checksum_for(sum + halves(first) + halves(numbers));
  store_be(out, first | (checksum == 0 ? UINT16_MAX : checksum));
  tag.store(out + headers::kUdpBytes);
  store_be(out + headers::kUdpBytes + format::kTagBytes, numbers);
}

// What has been read of a packet so far. Each step returns whether it is still plain.
struct PlainReader {
  Bytes rest;
  Direction direction;
  uint32_t address = 0;
  uint32_t ports = 0;
  uint8_t protocol = 0;
  uint64_t sum = 0;
  TagWords tag;

  bool read_ipv4() {
    constexpr uint64_t kId = 0xffff0000;
    const auto first = load_be<uint64_t>(rest.data());
    const auto second = load_be<uint32_t>(&rest[8]);
    const uint64_t addresses = turned(load_be<uint64_t>(&rest[12]), direction);
    if ((first & ~kId) != (uint64_t{0x45} << 56 | rest.size() << 32 | headers::kDontFragment)) return false;
    rest = rest.subspan(headers::kIpv4Bytes);
    address = static_cast<uint32_t>(addresses >> 32);
    protocol = static_cast<uint8_t>(second >> 16);
    sum = halves(addresses) + protocol + rest.size();
    return static_cast<uint32_t>(addresses) == kPlainServiceV4 &&
           checksum_for(halves(first) + second + halves(addresses)) == 0;
  }

  bool read_ipv6() {
    const uint8_t* header = rest.data();
    const uint8_t* client = header + v6_client_at(direction);
    const auto& service = format::kServiceAddressV6.bytes;
    rest = rest.subspan(headers::kIpv6Bytes);
    address = load_be<uint32_t>(client + format::kPlayersV6.size());
    protocol = header[6];
    sum = kSumOfV6Addresses + address + protocol + rest.size();
    return load_be<uint16_t>(header + 4) == rest.size() &&
           std::memcmp(client, format::kPlayersV6.data(), format::kPlayersV6.size()) == 0 &&
           std::memcmp(header + v6_client_at(reverse(direction)), service.data(), service.size()) == 0;
  }

  bool read_tcp(Message& message) {
    if (rest.size() < kTcpHeadBytes) return false;
    const auto first = load_be<uint64_t>(rest.data());
    const auto second = load_be<uint64_t>(&rest[8]);
    ports = static_cast<uint32_t>(first >> 32);
    tag = TagWords::load(&rest[headers::kTcpBytes]);
    sum += halves(first) + halves(second) + load_be<uint32_t>(&rest[16]);
    message.seq = static_cast<uint32_t>(first);
    message.ack = static_cast<uint32_t>(second >> 32);
    message.flags = static_cast<uint8_t>(second >> 16);
    rest = rest.subspan(kTcpHeadBytes);
    if (static_cast<uint16_t>(second) == 0) return false;  // A shut window.
    const size_t header_bytes = (second >> 28 & 0xf) * 4;
    return header_bytes == kTcpHeadBytes ||
           (header_bytes == kTcpHeadBytes + format::kSynOptions.size() && read_syn_options(message));
  }

  bool read_syn_options(Message& message) {
    const uint8_t* usual = format::kSynOptions.data();
    if (rest.size() != format::kSynOptions.size() ||
        load_be<uint16_t>(rest.data()) != load_be<uint16_t>(usual) ||
        load_be<uint64_t>(&rest[4]) != load_be<uint64_t>(usual + 4))
      return false;
    message.mss = load_be<uint16_t>(&rest[format::kMssAt]);
    sum += kSumOfSynOptions + message.mss;
    rest = {};
    return true;
  }

  bool read_udp(Message& message) {
    if (protocol != headers::kUdp || rest.size() < kDatagramHeadBytes) return false;
    const auto first = load_be<uint64_t>(rest.data());
    const auto numbers = load_be<uint64_t>(&rest[headers::kUdpBytes + format::kTagBytes]);
    if (static_cast<uint16_t>(first >> 16) != rest.size() || static_cast<uint16_t>(first) == 0) return false;
    ports = static_cast<uint32_t>(first >> 32);
    tag = TagWords::load(&rest[headers::kUdpBytes]);
    sum += halves(first) + halves(numbers);
    message.seq = static_cast<uint32_t>(numbers >> 32);
    message.ack = static_cast<uint32_t>(numbers);
    message.flags = tag.has(TagWords::kGreetingBit) ? tcp::kSyn : 0;
    rest = rest.subspan(kDatagramHeadBytes);
    return true;
  }

  // A payload that equals the pattern has the pattern's sum.
  bool read_stream(const Message& message) {
    if (rest.empty()) return true;
    const size_t offset = format::stream_offset(message, direction);
    sum += sum_of_stream(offset, rest.size());
    return std::memcmp(rest.data(), &format::kPattern[offset], rest.size()) == 0;
  }
};

}  // namespace

size_t plain_size(const Message& message) {
  return headers::ip_bytes(!message.tuple.is_v6) + head_bytes(message) + message.length;
}

[[gnu::flatten]] void encode_plain(const Message& message, Direction direction, uint8_t* __restrict out) {
  const size_t head = head_bytes(message);
  const TagWords tag = TagWords::of(message);
  uint64_t sum = write_ip_header(message, direction, head + message.length, out) + halves(tag.sender) +
                 halves(tag.times);
  const uint32_t ports = turned(
      uint32_t{message.tuple.port} << 16 | static_cast<uint16_t>(kFirstGroupPort + message.tuple.group),
      direction);
  out += headers::ip_bytes(!message.tuple.is_v6);
  if (message.length > 0) {
    const size_t offset = format::stream_offset(message, direction);
    sum += sum_of_stream(offset, message.length);
    std::memcpy(out + head, &format::kPattern[offset], message.length);
  }
  message.tuple.is_udp ? write_udp_head(message, ports, tag, sum, out)
                       : write_tcp_head(message, ports, tag, sum, out);
}

[[gnu::flatten]] bool decode_plain(Bytes bytes, Direction direction, Time now, Message& __restrict message) {
  if (bytes.size() < headers::kIpv4Bytes + kDatagramHeadBytes || bytes.size() > UINT16_MAX) return false;
  std::construct_at(&message);
  PlainReader reader{bytes, direction};
  const bool is_v6 = bytes[0] >> 4 == 6;
  if (!(is_v6 ? reader.read_ipv6() : reader.read_ipv4())) return false;
  const bool is_udp = reader.protocol != headers::kTcp;
  if (!(is_udp ? reader.read_udp(message) : reader.read_tcp(message))) return false;

  const uint32_t ports = turned(reader.ports, direction);
  const auto group = static_cast<uint16_t>(ports - kFirstGroupPort);
  if (group >= format::kMostGroups || reader.address - kFirstPlayer >= kPlayerAddresses ||
      !reader.tag.is_tag())
    return false;
  message.tuple = Tuple::of(reader.address, static_cast<uint16_t>(ports >> 16), group, is_udp, is_v6);
  message.length = static_cast<uint16_t>(reader.rest.size());
  reader.tag.read_into(message.tag, now);
  return reader.read_stream(message) &&
         checksum_for(reader.sum + halves(reader.tag.sender) + halves(reader.tag.times)) == 0;
}

}  // namespace ff::lab
