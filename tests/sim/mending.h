// What a UDP flow that has waited behind a cut is owed once the cut ends.
#pragma once

#include "tests/sim/stage.h"

namespace ff::lab::sim {

// Ends every cut. Each UDP flow that has not ended must then have its next datagram answered within a second.
// Returns how many such flows there are.
inline ptrdiff_t udp_flows_that_go_on(Stage& stage) {
  for (SiteId from = 0; from < stage.world.plan.sites.size(); ++from) {
    for (SiteId to = 0; to < stage.world.plan.sites.size(); ++to) stage.world.network.link(from, to).cuts = 0;
  }
  std::vector<Client*> waiting;
  for (Client& client : stage.players.clients()) {
    if (!client.connection().flow.is_tcp() && !client.connection().ended) waiting.push_back(&client);
  }
  for (Client* client : waiting) client->begin_exchange();
  stage.run_for(1s);
  for (const Client* client : waiting)
    EXPECT_TRUE(!client->connection().ended && client->exchanged()) << client->connection().name();
  return std::ssize(waiting);
}

}  // namespace ff::lab::sim
