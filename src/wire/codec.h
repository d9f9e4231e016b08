// Turns plain structs into bytes and back, field by field. Integers, enumerations and sets of sites are
// LEB128; lists and byte strings follow their length. A tuple, a ballot or a serial is written against the
// one before it.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <boost/pfr/core.hpp>
#include <cstring>
#include <limits>
#include <type_traits>
#include <utility>
#include <vector>

#include "membership/site_set.h"
#include "packet/flow.h"

namespace ff {

// A reading of the fabric's clock, in milliseconds.
enum class Ballot : uint64_t { kNone = 0 };

// A number that is usually close to the last one of its series in the datagram.
enum class Series : uint8_t { kProposals, kGrants, kVouches, kCount };
template <Series>
struct Serial {
  // NOLINTBEGIN(google-explicit-constructor): it is a plain number everywhere but on the wire.
  Serial(uint64_t number = 0) : value(number) {}
  template <Series kOther>
  Serial(Serial<kOther> other) : value(other.value) {}
  operator uint64_t() const { return value; }
  // NOLINTEND(google-explicit-constructor)

  uint64_t value;
};

namespace codec {

constexpr uint8_t kUdp = 1;
constexpr uint8_t kIpv6 = 2;
constexpr uint8_t kSameService = 4;
constexpr size_t kMaxNumberBytes = 10;

constexpr uint64_t kGoesOn = 0x8080808080808080;  // In each byte of a number but its last.

// Joins the low seven bits of each byte.
constexpr uint64_t gather(uint64_t word) {
  word = (word & 0x007f007f007f007f) | (word & 0x7f007f007f007f00) >> 1;
  word = (word & 0x00003fff00003fff) | (word & 0x3fff00003fff0000) >> 2;
  return (word & 0x0fffffff) | (word >> 32) << 28;
}

template <typename T>
concept Number = std::is_unsigned_v<T> || std::is_enum_v<T>;

template <typename T>
concept List = requires(T list) { list.emplace_back(); };

struct Context {
  Endpoint service;
  uint64_t ballot = 0;
  std::array<uint64_t, static_cast<size_t>(Series::kCount)> serials{};
};

// No less than `value` takes when written.
template <typename T>
size_t most_bytes(const T& value) {
  if constexpr (Number<T> || std::is_convertible_v<T, uint64_t> || std::is_same_v<T, SiteSet>) {
    return kMaxNumberBytes;
  } else if constexpr (std::is_same_v<T, Flow> || std::is_same_v<T, Endpoint>) {
    return 1 + sizeof(T);
  } else if constexpr (std::is_same_v<T, Bytes>) {
    return kMaxNumberBytes + value.size();
  } else if constexpr (List<T>) {
    size_t total = kMaxNumberBytes;
    for (const auto& element : value) total += most_bytes(element);
    return total;
  } else {
    size_t total = 0;
    boost::pfr::for_each_field(value, [&](const auto& field) { total += most_bytes(field); });
    return total;
  }
}

}  // namespace codec

class Writer {
 public:
  // A point that the writer can go back to.
  struct Mark {
    size_t size = 0;
    codec::Context context;
  };

  size_t size() const { return size_; }
  MutableBytes bytes() { return {buffer_.data(), size_}; }
  Mark mark() const { return {size_, context_}; }
  void rewind(const Mark& mark) {
    size_ = mark.size;
    context_ = mark.context;
  }
  void clear() {
    size_ = 0;
    context_ = {};
  }

  // Appends `count` bytes for the caller to fill.
  uint8_t* extend(size_t count) {
    uint8_t* at = room(count);
    size_ += count;
    return at;
  }

  // Room is made once, and the place is kept in a register: after a store of a byte, the compiler would have
  // to read every member again.
  template <typename... T>
  void put(const T&... values) {
    uint8_t* at = room((codec::most_bytes(values) + ...));
    ((at = write(at, values)), ...);
    size_ = static_cast<size_t>(at - buffer_.data());
  }

 private:
  uint8_t* room(size_t count) {
    if (buffer_.size() < size_ + count) [[unlikely]]
      grow(count);
    return &buffer_[size_];
  }
  [[gnu::noinline]] void grow(size_t count) { buffer_.resize(2 * (size_ + count)); }

  // Each of these returns the place after what it wrote.
  template <typename T>
  uint8_t* write(uint8_t* at, const T& value) {
    if constexpr (codec::Number<T>) {
      at = number(at, static_cast<uint64_t>(value));
    } else if constexpr (codec::List<T>) {
      at = number(at, value.size());
      for (const auto& element : value) at = write(at, element);
    } else {
      boost::pfr::for_each_field(value, [&](const auto& field) { at = this->write(at, field); });
    }
    return at;
  }

  uint8_t* write(uint8_t* at, Ballot ballot) {
    return step(at, context_.ballot, static_cast<uint64_t>(ballot));
  }

  template <Series kSeries>
  uint8_t* write(uint8_t* at, Serial<kSeries> serial) {
    return step(at, context_.serials[static_cast<size_t>(kSeries)], serial.value);
  }

  static uint8_t* write(uint8_t* at, SiteSet sites) { return number(at, sites.bits()); }

  static uint8_t* write(uint8_t* at, Bytes bytes) {
    at = number(at, bytes.size());
    if (!bytes.empty()) std::memcpy(at, bytes.data(), bytes.size());
    return at + bytes.size();
  }

  static uint8_t* write(uint8_t* at, const Endpoint& endpoint) {
    const bool v4 = endpoint.address.is_v4();
    return address_and_port(number(at, v4 ? 0 : codec::kIpv6), endpoint, v4);
  }

  uint8_t* write(uint8_t* at, const Flow& flow) {
    const bool v4 = flow.is_v4();
    const bool same = flow.service == context_.service;
    at = number(
        at, (flow.is_tcp() ? 0 : codec::kUdp) | (v4 ? 0 : codec::kIpv6) | (same ? codec::kSameService : 0));
    at = address_and_port(at, flow.client, v4);
    if (same) return at;
    context_.service = flow.service;
    return address_and_port(at, flow.service, v4);
  }

  static uint8_t* number(uint8_t* at, uint64_t value) {
    for (; value >= 0x80; value >>= 7) *at++ = static_cast<uint8_t>(value | 0x80);
    *at = static_cast<uint8_t>(value);
    return at + 1;
  }

  static uint8_t* step(uint8_t* at, uint64_t& last, uint64_t value) {
    const uint64_t change = value - std::exchange(last, value);
    return number(at, (change << 1) ^ (0 - (change >> 63)));
  }

  static uint8_t* address_and_port(uint8_t* at, const Endpoint& endpoint, bool v4) {
    at = v4 ? std::copy_n(&endpoint.address.bytes[12], 4, at)
            : std::copy_n(endpoint.address.bytes.data(), 16, at);
    store_be(at, endpoint.port);
    return at + sizeof(endpoint.port);
  }

  std::vector<uint8_t> buffer_;
  size_t size_ = 0;
  codec::Context context_;
};

// After bad input ok() is false, and what was read means nothing.
class Reader {
 public:
  explicit Reader(Bytes bytes) : at_(bytes.data()), end_(at_ + bytes.size()) {}

  bool ok() const { return ok_; }
  bool empty() const { return at_ == end_; }
  Bytes rest() const { return {at_, end_}; }
  void fail() {
    ok_ = false;
    at_ = end_;
  }

  template <typename T>
  void get(T& value) {
    if constexpr (std::is_enum_v<T>) {
      std::underlying_type_t<T> raw{};
      get(raw);
      value = T{raw};
    } else if constexpr (codec::Number<T>) {
      const uint64_t raw = number();
      if (raw > std::numeric_limits<T>::max()) fail();
      value = static_cast<T>(raw);
    } else if constexpr (codec::List<T>) {
      for (uint64_t left = number(); left > 0 && ok_; --left) get(value.emplace_back());
    } else {
      boost::pfr::for_each_field(value, [this](auto& field) { this->get(field); });
    }
  }

  // As get(), in one piece of code, in which each field has its own branches and the place is in a register.
  template <typename T>
  [[gnu::flatten, gnu::noinline]] void get_whole(T& __restrict value) __restrict {
    get(value);
  }

  void get(Ballot& ballot) { ballot = Ballot{step(context_.ballot)}; }

  template <Series kSeries>
  void get(Serial<kSeries>& serial) {
    serial.value = step(context_.serials[static_cast<size_t>(kSeries)]);
  }

  void get(SiteSet& sites) {
    const uint64_t bits = number();
    if (bits > SiteSet::all().bits()) fail();
    sites = SiteSet::of_bits(static_cast<SiteSet::Bits>(bits));
  }

  void get(Bytes& bytes) { bytes = take(number()); }

  void get(Endpoint& endpoint) { address_and_port(endpoint, (number() & codec::kIpv6) == 0); }

  void get(Flow& flow) {
    const uint64_t form = number();
    const bool v4 = (form & codec::kIpv6) == 0;
    flow.protocol = (form & codec::kUdp) != 0 ? Protocol::kUdp : Protocol::kTcp;
    address_and_port(flow.client, v4);
    if ((form & codec::kSameService) == 0) address_and_port(context_.service, v4);
    flow.service = context_.service;
    if (flow.is_v4() != v4 || flow.service.address.is_v4() != v4) fail();
  }

 private:
  Bytes take(uint64_t count) {
    if (count > rest().size()) {
      fail();
      return {};
    }
    return {std::exchange(at_, at_ + count), count};
  }

  // Ids and sequence numbers have lengths that no processor can predict, so those take no further branch.
  uint64_t number() {
    if (at_ != end_ && *at_ < 0x80) return *at_++;
    if (rest().size() >= sizeof(uint64_t)) [[likely]] {
      const uint64_t word = boost::endian::load_little_u64(at_);
      if (const uint64_t ends = ~word & codec::kGoesOn; ends != 0) [[likely]] {
        at_ += (std::countr_zero(ends) + 1) / 8;
        return codec::gather(word & (ends ^ (ends - 1)));
      }
    }
    const auto [value, length] = number_by_bytes(rest());
    at_ += length;
    if (length == 0) fail();
    return value;
  }

  [[gnu::noinline]] static std::pair<uint64_t, size_t> number_by_bytes(Bytes bytes) {
    uint64_t value = 0;
    for (size_t at = 0; at < std::min(bytes.size(), codec::kMaxNumberBytes); ++at) {
      value |= uint64_t{bytes[at] & 0x7fU} << (7 * at);
      if (bytes[at] < 0x80) return {value, at + 1};
    }
    return {0, 0};
  }

  uint64_t step(uint64_t& last) {
    const uint64_t folded = number();
    return last += (folded >> 1) ^ (0 - (folded & 1));
  }

  void address_and_port(Endpoint& endpoint, bool v4) {
    const Bytes bytes = take(v4 ? 6 : 18);
    if (bytes.empty()) return;
    if (v4) {
      // In place: a copy of the whole would wait for the narrow stores that built it.
      std::memcpy(endpoint.address.bytes.data(), IpAddress::kV4Prefix.data(), IpAddress::kV4Prefix.size());
      std::memcpy(&endpoint.address.bytes[12], bytes.data(), 4);
    } else {
      std::memcpy(endpoint.address.bytes.data(), bytes.data(), 16);
    }
    endpoint.port = load_be<uint16_t>(&bytes[bytes.size() - 2]);
  }

  const uint8_t* at_;
  const uint8_t* end_;
  codec::Context context_;
  bool ok_ = true;
};

}  // namespace ff
