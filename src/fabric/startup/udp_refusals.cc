#include "fabric/startup/udp_refusals.h"

#include "fabric/tables/pages.h"

namespace ff {
namespace {

constexpr Duration kBetweenBarAsks = 100ms;
constexpr size_t kMostSearches = 262'144;

}  // namespace

void UdpRefusals::pursue(const Packet& packet, Time received, Revision revision) {
  const Time now = node_.now();
  if (packet.kind != PacketKind::kUdp || !questions_.open(now)) return;
  if (!node_.is_genuine(packet) || !find_service(node_.settings.services, packet.flow)) return;
  if (now - received < kRefuseFlowAfter || revision == Revision::kNone) return;
  if (searches_.size() >= kMostSearches && !searches_.contains(packet.flow)) return;
  Search& search = searches_[packet.flow];
  search.last_at = std::max(search.last_at, received);
  if (!is_barred(search)) begin(search, revision);
  if (now < search.ask_at) return;
  search.ask_at = now + kBetweenBarAsks;
  questions_.spend(now, search.awaited.size());
  const msg::Query query{search.question, packet.flow, msg::Asker::kSearch,
                         static_cast<uint16_t>(to_ms(search.barred_until - now) + 1), search.revision};
  for (const NodeId host : search.awaited) node_.transport.send(host, query);
}

void UdpRefusals::begin(Search& search, Revision revision) {
  const Membership& membership = *node_.peers.membership();
  search.barred_until = node_.now() + kStartupBarLasts;
  search.question = dated_id(node_.now(), 1);  // FetchedRoutes asks with 0, and bars nothing.
  search.revision = revision;
  search.awaited.clear();
  for (const SiteMembers& site : membership.sites) {
    for (const HostRecord& host : *site.hosts) search.awaited.push_back(host.node.id);
  }
}

bool UdpRefusals::on_absent(const Peer& host, const msg::Absent& absent) {
  const auto found = searches_.find(absent.flow);
  if (found == searches_.end()) return false;
  Search& search = found->second;
  if (!is_barred(search) || absent.id != search.question) return false;
  if (std::erase(search.awaited, host.info.id) == 0 || !search.awaited.empty()) return false;
  search.refused_at = node_.now();
  node_.notifier.refuse(absent.flow, 0, Counter::kRefusedTimeout);
  return true;
}

bool UdpRefusals::has_answered(const Flow& flow, Time received) const {
  const auto found = searches_.find(flow);
  return found != searches_.end() && received <= found->second.refused_at;
}

void UdpRefusals::tick() {
  if (sweep_.due(node_.now()))
    absl::erase_if(searches_, [&](const auto& entry) {
      return !is_barred(entry.second) && node_.now() - kClientRetriesWithin > entry.second.last_at;
    });
}

}  // namespace ff
