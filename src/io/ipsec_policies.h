// What the programs in the kernel send skips IPsec, and what a socket sends does not. So a node must know
// which peers the operator's policies cover, and send to those only from its socket.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <linux/xfrm.h>

#include <optional>
#include <vector>

#include "io/descriptor.h"
#include "packet/flow.h"
#include "packet/time.h"

namespace ff {

class IpsecPolicies {
 public:
  explicit IpsecPolicies(const Endpoint& own);

  // Whether a policy may want the datagrams between us and that peer encrypted or dropped, in either
  // direction. So it may if the policies cannot be read. It sees a change within a few milliseconds.
  bool cover(const Endpoint& peer);

 private:
  struct Policy {
    xfrm_userpolicy_info info;
    bool is_bypass;   // It lets packets pass as they are.
    bool is_partial;  // It is for only some of the packets between its addresses.
  };

  void follow_changes();
  static std::optional<std::vector<Policy>> read();
  bool cover(uint8_t direction, const Endpoint& from, const Endpoint& to) const;

  Endpoint own_;
  Descriptor changes_;
  Time looked_at_{};
  std::optional<std::vector<Policy>> policies_;
  absl::flat_hash_map<std::pair<IpAddress, uint16_t>, bool> known_;
};

}  // namespace ff
