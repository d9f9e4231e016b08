#include "fabric/startup/assumed_id.h"

#include "fabric/base/timing.h"

namespace ff {

bool AssumedId::is_ruled_out(NodeId id) const {
  return registered_ != NodeId::kNone && id != registered_ && registered_at(id) <= revision_;
}

void AssumedId::on_header(const Header& header, Time now) {
  if (header.to == NodeId::kNone || is_ruled_out(header.to)) return;
  Mentions& named = mentions_[header.to];
  const auto [highest, is_first] = named.highest.try_emplace({header.from, header.channel}, header.sequence);
  if (!is_first && header.sequence <= highest->second) return;
  highest->second = header.sequence;
  named.count = now - named.last < kSuspectAfter ? named.count + 1 : 1;
  named.last = now;

  const Mentions& current = mentions_[id_];
  const bool is_current_in_use = current.count > 1 && now - current.last < kSuspectAfter;
  if (id_ == NodeId::kNone || (named.count > 1 && (header.to > id_ || !is_current_in_use))) id_ = header.to;
}

void AssumedId::on_membership(const Membership& membership, const NodeInfo& self) {
  for (const ForwarderRecord& record : *membership.sites[self.site].forwarders) {
    if (record.node.address != self.address || record.node.id < registered_) continue;
    registered_ = record.node.id;
    revision_ = membership.revision;
  }
  if (is_ruled_out(id_)) id_ = registered_;
}

}  // namespace ff
