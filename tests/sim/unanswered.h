// Whether open connections work, at a time when the fabric need not be whole.
#pragma once

#include "tests/sim/stage.h"

namespace ff::lab::sim {

// Every client sends. Returns how many have had neither an answer nor an end 2 s later.
inline ptrdiff_t unanswered(Stage& stage) {
  for (Client& client : stage.players.clients()) {
    if (!client.connection().ended) client.begin_exchange();
  }
  stage.run_for(2s);
  return std::ranges::count_if(stage.players.clients(), [](Client& client) {
    return !client.connection().ended && !client.exchanged();
  });
}

}  // namespace ff::lab::sim
