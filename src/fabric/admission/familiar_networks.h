// The networks from which real TCP clients have lately come to this ingress. A flood's addresses are mostly
// others. It only decides who goes first, so a sender that forges these addresses gains what any client has.
#pragma once

#include <bitset>

#include "hashing/mix.h"
#include "packet/address.h"
#include "table/pacing.h"
#include "wire/archive.h"

namespace ff {

class FamiliarNetworks {
 public:
  void add(const IpAddress& client) {
    const uint16_t network = network_of(client);
    lately_[network] = remembered_[network] = true;
  }
  bool has(const IpAddress& client) const { return remembered_[network_of(client)]; }

  void tick(Time now) {
    if (period_.due(now)) remembered_ = std::exchange(lately_, {});
  }

  // A successor's first tick begins a period.
  void serialize(Archive& archive) {
    std::vector<uint16_t> listed;
    for (size_t network = 0; network < remembered_.size(); ++network) {
      if (remembered_[network]) listed.push_back(static_cast<uint16_t>(network));
    }
    archive(listed);
    if (!archive.loading()) return;
    for (const uint16_t network : listed) lately_[network] = remembered_[network] = true;
  }

 private:
  // An IPv4 /16 or an IPv6 /32. One forwarder of many sees too few clients to learn smaller ones.
  static uint16_t network_of(const IpAddress& client) {
    return client.is_v4() ? client.low32() >> 16 : remix(load_be<uint32_t>(client.bytes.data()));
  }

  std::bitset<size_t{1} << 16> lately_;  // In this period.
  std::bitset<size_t{1} << 16> remembered_;
  Periodic period_{10min};
};

}  // namespace ff
