#include "fabric/recovery/shed_flows.h"

#include "hashing/mix.h"

namespace ff {
namespace {

uint64_t bits_of(const Key& key) {
  const uint64_t hash = remix(key.hash);
  uint64_t bits = 0;
  for (const int shift : {0, 6, 12, 18}) bits |= uint64_t{1} << (hash >> shift) % 64;
  return bits;
}

}  // namespace

void ShedFlows::add(const Key& key) {
  words_[key.hash] |= bits_of(key);
  begin();
}

void ShedFlows::begin() {
  end_at_ = node_.clocks.awake() + kUdpIdle;
  header_.has_shed_flows = 1;
  order_stores();
}

bool ShedFlows::matches(const Flow& flow) const {
  if (flow.is_tcp() || udp_timeout_of(node_.settings.services, flow)) return false;
  const Key key = node_.hasher.key(flow);
  return !knows_all_ || (bits_of(key) & ~words_[key.hash]) == 0;
}

void ShedFlows::on_client(const Key& key) {
  if (!may_have(key.flow)) return;
  const Time now = node_.clocks.awake();
  Time& first_at = first_heard_at_[key.hash];
  const bool is_again = first_at != Time{} && now - first_at < kUdpIdle;
  if (is_again && now - first_at <= kDeadline) return;  // It may be the same datagram.
  if (is_again) end_at_ = now + kUdpIdle;
  first_at = now;
}

void ShedFlows::tick(bool clients_may_be_unheard) {
  if (!any()) return;
  if (clients_may_be_unheard) end_at_ = node_.clocks.awake() + kUdpIdle;
  if (node_.clocks.awake() < end_at_) return;
  header_.has_shed_flows = 0;
  knows_all_ = true;
  words_.release();
}

}  // namespace ff
