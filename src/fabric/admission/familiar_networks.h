// The networks from which real clients have lately come. A flood's addresses are mostly others. It only
// decides who goes first, so a sender that forges these addresses gains what any client has.
#pragma once

#include "fabric/admission/flood_sieve.h"
#include "table/pacing.h"
#include "wire/archive.h"

namespace ff {

inline Network network_of(const IpAddress& client) { return network_of(SlotKey::of({.client = {client}})); }

class FamiliarNetworks {
 public:
  static constexpr Duration kPeriod = 10min;

  void add(const IpAddress& client) {
    lately_.add(network_of(client));
    remembered_.add(network_of(client));
  }
  // Those of a part of another set, which begins `at` bytes into it.
  void add(size_t at, Bytes bits) {
    for (size_t index = at; index < lately_.bits.size() && index - at < bits.size(); ++index) {
      lately_.bits[index] |= bits[index - at];
      remembered_.bits[index] |= bits[index - at];
    }
  }
  bool has(const IpAddress& client) const { return remembered_.has(network_of(client)); }
  const NetworkSet& all() const { return remembered_; }

  void tick(Time now) {
    if (period_.due(now)) remembered_ = std::exchange(lately_, {});
  }

  // A successor's first tick begins a period.
  void serialize(Archive& archive) {
    std::vector<uint8_t> bits(remembered_.bits.begin(), remembered_.bits.end());
    archive(bits);
    if (archive.loading()) add(0, bits);
  }

 private:
  NetworkSet lately_{};  // In this period.
  NetworkSet remembered_{};
  Periodic period_{kPeriod};
};

// A UDP client's reply can be forged blindly, so TCP goes without its network.
struct NetworksByProtocol {
  FamiliarNetworks tcp;
  FamiliarNetworks udp;

  bool has(const Flow& flow) const {
    return tcp.has(flow.client.address) || (!flow.is_tcp() && udp.has(flow.client.address));
  }
  FamiliarNetworks& of(bool is_udp) { return is_udp ? udp : tcp; }
  void serialize(Archive& archive) { archive(tcp, udp); }
};

}  // namespace ff
