// Anybody can forge a packet's source, and the fabric's answer may be several times as long. So an answer is
// paid for by the datagrams of its own flow, or else from small allowances. A flood uses up only that of the
// network that it names and that of unknown networks, so the players of a lost site are still told at once.
#pragma once

#include <functional>
#include <optional>

#include "packet/flow.h"
#include "table/pacing.h"
#include "table/recent_names.h"

namespace ff {

class AnswerBudget {
 public:
  enum Kind : uint8_t {
    kNews,   // Its client may have heard nothing yet.
    kExtra,  // A goodbye, or what its client has been told before.
  };

  // `is_known` says whether real clients have lately come from a flow's network.
  void trust(std::function<bool(const Flow&)> is_known) { is_known_ = std::move(is_known); }
  void earn(const Flow& flow, size_t packet_bytes);
  // False if an answer of this size must not be sent.
  bool spend(const Flow& flow, size_t bytes, Kind kind, Time now);

 private:
  // In bytes. A network is a /24 or a /48, and its burst tells the 2,000 players behind a large NAT.
  struct Network {
    std::array<std::optional<TokenBucket>, 2> allowances;
  };
  static constexpr int64_t kNetworkPerSecond = 2'000;
  static constexpr int64_t kNetworkBurst = 80'000;
  static constexpr int64_t kSharedPerSecond = 8 * kNetworkPerSecond;
  static constexpr int64_t kSharedBurst = 8 * kNetworkBurst;

  std::function<bool(const Flow&)> is_known_ = [](const Flow&) { return false; };
  RecentNames<size_t> credits_;
  RecentNames<Network> networks_;
  std::array<TokenBucket, 2> shared_{{{kSharedPerSecond, kSharedBurst}, {kSharedPerSecond, kSharedBurst}}};
};

}  // namespace ff
