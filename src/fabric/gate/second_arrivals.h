// An ingress sends a moved datagram again if the forwarder that it passed it to is late, and a game may act
// on it twice. Only a resend and an original cancel each other, since a client may send the same bytes twice.
#pragma once

#include "fabric/common/clocks.h"
#include "hashing/mix.h"
#include "table/recent_names.h"
#include "wire/messages.h"

namespace ff {

class SecondArrivals {
 public:
  // An agent that ran until then has left no word of what it had. Its crash has lost datagrams anyway.
  void doubt_until(Ballot ballot) { doubted_until_ = ballot; }

  bool is_second(const msg::NamedData& data, Ballot now) {
    // A far earlier time is that of an ingress which has yet to hear the fabric's clock.
    if (data.received <= doubted_until_ && time_between(data.received, now) < kMargin) return true;
    uint64_t name =
        remix(uint64_t{static_cast<uint32_t>(data.ingress)} << 32 | static_cast<uint32_t>(data.hold));
    name = remix(name ^ static_cast<uint64_t>(data.received));
    for (const uint8_t byte : data.packet.first(std::min(data.packet.size(), kBytesInName)))
      name = remix(name + byte);
    uint64_t& balance = balances_[name];
    const auto before = static_cast<int64_t>(data.is_resent ? balance-- : balance++);
    return data.is_resent ? before > 0 : before < 0;
  }

  void carry(Archive& archive) { archive(balances_, doubted_until_); }

 private:
  static constexpr size_t kBytesInName = 64;  // They have UDP's checksum.

  RecentNames<uint64_t> balances_;  // Originals less resends.
  Ballot doubted_until_ = Ballot::kNone;
};

}  // namespace ff
