#include "membership/claims.h"

namespace ff {
namespace {

size_t position_of(ServicePort port) { return size_t{port.service} << 16 | port.port; }

}  // namespace

NodeId Claims::owner(ServicePort port) const {
  const size_t block = position_of(port) / kBlockPorts;
  return block < blocks_.size() && blocks_[block] ? (*blocks_[block])[port.port % kBlockPorts]
                                                  : NodeId::kNone;
}

void Claims::set(ServicePort port, NodeId host) {
  const size_t block = position_of(port) / kBlockPorts;
  if (block >= blocks_.size()) blocks_.resize(block + 1);
  auto copy = blocks_[block] ? std::make_shared<Block>(*blocks_[block]) : std::make_shared<Block>();
  (*copy)[port.port % kBlockPorts] = host;
  blocks_[block] = std::move(copy);
}

void Claims::each(const std::function<void(ServicePort, NodeId)>& visit) const {
  for (size_t block = 0; block < blocks_.size(); ++block) {
    for (size_t at = 0; blocks_[block] && at < kBlockPorts; ++at) {
      const size_t position = block * kBlockPorts + at;
      if (const NodeId host = (*blocks_[block])[at]; host != NodeId::kNone)
        visit({static_cast<ServiceId>(position >> 16), static_cast<uint16_t>(position)}, host);
    }
  }
}

std::vector<ServicePort> Claims::ports_of(NodeId host) const {
  std::vector<ServicePort> ports;
  each([&](ServicePort port, NodeId holder) {
    if (holder == host) ports.push_back(port);
  });
  return ports;
}

}  // namespace ff
