// An ingress sends a moved datagram again if the forwarder that it passed it to is late, and a game may act
// on it twice. Only a resend and an original cancel each other, since a client may send the same bytes twice.
#pragma once

#include "hashing/mix.h"
#include "table/recent_names.h"
#include "wire/messages.h"

namespace ff {

class SecondArrivals {
 public:
  bool is_second(const msg::NamedData& data) {
    uint64_t name =
        remix(uint64_t{static_cast<uint32_t>(data.ingress)} << 32 | static_cast<uint32_t>(data.hold));
    name = remix(name ^ static_cast<uint64_t>(data.received));
    for (const uint8_t byte : data.packet.first(std::min(data.packet.size(), kBytesInName)))
      name = remix(name + byte);
    int64_t& balance = balances_[name];
    const int64_t step = data.is_resent ? -1 : 1;
    return std::exchange(balance, balance + step) * step < 0;
  }

 private:
  static constexpr size_t kBytesInName = 64;  // They have UDP's checksum.

  RecentNames<int64_t> balances_;  // Originals less resends.
};

}  // namespace ff
