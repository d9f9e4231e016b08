#include "fabric/ingress/scatter.h"

#include "fabric/home/collector.h"

namespace ff {
namespace {

constexpr Duration kHomeAnswersWithin = 2ms;
constexpr size_t kCreditPerSuccess = 2;  // Real clients of dead hosts pay nothing back.

}  // namespace

bool Scatter::home_is_silent(ShardId shard) const {
  const Peer* home = node_.peers.find(seats_.hinter(shard));
  return home == nullptr || node_.clocks.awake() - kHomeAnswersWithin >= home->owes_hint_since;
}

// The server may get a packet twice, which only TCP takes no harm from.
void Scatter::send(Case& open_case) {
  const Key& key = open_case.key;
  if (!key.flow.is_tcp() || !open_case.has_evidence() || !open_case.named().empty()) return;
  for (Backlog::Kept& kept : open_case.backlog.packets()) {
    if (kept.scattered || node_.now() - kept.received >= kDeadline) continue;
    if (!take_credit()) return;
    if (open_case.packets_scattered++ == 0) ask_local_hosts(key.flow);
    kept.scattered = true;
    send_to_homes(key.shard, kept.bytes);
  }
}

void Scatter::on_resolved(const Case& open_case) {
  credit_ = std::min(credit_ + kCreditPerSuccess * open_case.packets_scattered, kMostCredit);
}

bool Scatter::take_credit() {
  if (credit_ == 0) return trickle_.take(node_.now());
  --credit_;
  return true;
}

void Scatter::send_to_homes(ShardId shard, Bytes packet) {
  node_.counters.add(Counter::kLookupScattered);
  for (SiteId site = 0; site < node_.settings.sites; ++site) {
    Peer* home = site == node_.self.site ? nullptr : node_.peers.find(seats_.holder(shard, site));
    if (home != nullptr && node_.peers.alive(*home) && home->stamp != 0 &&
        node_.now() - home->stamp_heard_at < kOfferLasts)
      node_.post.send(*home, msg::Scattered{home->stamp, packet});
  }
}

void Scatter::ask_local_hosts(const Flow& flow) {
  if (!questions_.open(node_.now())) return;
  const std::vector<HostRecord>& hosts = *node_.peers.membership()->sites[node_.self.site].hosts;
  questions_.spend(node_.now(), hosts.size());
  for (const HostRecord& host : hosts) node_.post.send(host.node.id, msg::Query{0, flow});
}

}  // namespace ff
