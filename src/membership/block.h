// An operator's word that a network's packets are to reach no game server.
#pragma once

#include <vector>

#include "packet/prefix.h"
#include "packet/time.h"

namespace ff {

constexpr size_t kMaxBlocks = 4096;

struct Block {
  Prefix network;
  std::string service;       // Empty for all, and for those that come later too.
  Time until = Time::max();  // On this node's clock.
};
using Blocks = std::vector<Block>;

}  // namespace ff
