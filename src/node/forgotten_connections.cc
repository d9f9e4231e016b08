#include "node/forgotten_connections.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace ff {

void ForgottenConnections::restore(const std::map<unsigned, Device>& devices) {
  for (const auto& [player, connection] : forgotten_.entries(bpf::kMostForgotten)) {
    bool is_restored = false;
    try {
      is_restored = restore(player, connection, devices);
    } catch (const std::system_error& error) {
      if (error.code() == std::errc::file_exists) continue;  // Its server has just sent again.
      if (!std::exchange(has_warned_, true))
        spdlog::warn("this host's NAT has forgotten a connection: {}", error.what());
    }
    // Its segments may pass one device before some other kind of NAT, and another after it. But one look
    // proves nothing: a flush that is still running may have removed the mistaken entry too.
    if (std::optional<bpf::NatConnection> known = behind_nat_.find(player)) {
      known->is_left_alone = !is_restored && known->was_in_vain;
      known->was_in_vain = !is_restored;
      behind_nat_.try_put(player, *known);
    }
    forgotten_.erase(player);
  }
}

bool ForgottenConnections::restore(const Endpoint& player, const bpf::ForgottenConnection& connection,
                                   const std::map<unsigned, Device>& devices) {
  const Flow asked{player, connection.service, Protocol::kTcp};
  const Flow answer{player, connection.source, Protocol::kTcp};
  if (const std::optional<TrackedFlow> mistaken = conntrack_.find(answer)) {
    if (mistaken->asked.client == player) return false;  // It is another connection from the same port.
    conntrack_.remove(answer);
    conntrack_.add_redirected(asked, mistaken->asked.client);
    return true;
  }
  // Netfilter begins no flow at a FIN, which therefore has the server's own address.
  const bool is_masqueraded =
      connection.is_forwarded && std::ranges::any_of(devices, [&](const auto& one) {
        return std::ranges::count(one.second.addresses, connection.source.address) > 0;
      });
  if (is_masqueraded || conntrack_.find(asked)) return false;
  conntrack_.add_redirected(asked, connection.source);
  return true;
}

}  // namespace ff
