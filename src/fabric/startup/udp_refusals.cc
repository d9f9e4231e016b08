#include "fabric/startup/udp_refusals.h"

#include "fabric/common/pages.h"

namespace ff {
namespace {

constexpr Duration kBetweenAsks = 100ms;
constexpr uint32_t kAsksOfTheSilent = 2;  // In a large site, a host may have had no other cause to speak.
constexpr size_t kMostSearches = 262'144;

}  // namespace

void UdpRefusals::pursue(const Packet& packet, Time received, Revision revision, bool has_listened) {
  const Time now = node_.now();
  if (packet.kind != PacketKind::kUdp || !questions_.open(now)) return;
  if (!node_.is_genuine(packet) || !find_service(node_.settings.services, packet.flow)) return;
  const bool is_overdue = now - received >= kRefuseFlowAfter;
  if (!has_listened && (!is_overdue || revision == Revision::kNone)) return;
  if (searches_.size() >= kMostSearches && !searches_.contains(packet.flow)) return;
  Search& search = searches_[packet.flow];
  if (received - kClientRetriesWithin > search.last_at || search.refused_at >= search.first_at) {
    search.first_at = received;
    search.asks = 0;
  }
  search.last_at = std::max(search.last_at, received);
  const bool is_cut_off = has_listened && received - search.first_at >= kStay &&
                          search.asks >= kAsksOfTheSilent && hears_a_quorum();
  if (!is_overdue && !is_cut_off) return;
  if (!is_barred(search) || (is_cut_off && !search.spares_the_silent)) begin(search, revision, is_cut_off);
  if (now < search.ask_at) return;
  search.ask_at = now + kBetweenAsks;
  ++search.asks;
  questions_.spend(now, search.awaited.size());
  const msg::Query query{search.question, packet.flow, msg::Asker::kSearch,
                         static_cast<uint16_t>(to_ms(search.barred_until - now) + 1), search.revision};
  for (const NodeId host : search.awaited) node_.post.send(host, query);
}

bool UdpRefusals::is_silent(NodeId host) const {
  const Peer* peer = node_.peers.find(host);
  return peer == nullptr || node_.clocks.silence_since(peer->heard_at) >= kDeadAfter;
}

// Otherwise the trouble is our own, and the router may be about to take the client elsewhere.
bool UdpRefusals::hears_a_quorum() const {
  return node_.settings.count_sites([&](SiteId site) { return node_.peers.hears_site(site); }) >=
         node_.settings.roll().majority();
}

void UdpRefusals::begin(Search& search, Revision revision, bool spares_the_silent) {
  const Membership& membership = *node_.peers.membership();
  search.barred_until = node_.now() + kStartupBarLasts;
  search.question = dated_id(node_.now(), 1);  // FetchedRoutes asks with 0, and bars nothing.
  search.revision = revision;
  search.spares_the_silent = spares_the_silent;
  if (spares_the_silent) search.ask_at = {};
  search.awaited.clear();
  for (const SiteMembers& site : membership.sites) {
    for (const HostRecord& host : *site.hosts) {
      if (!spares_the_silent || !is_silent(host.node.id)) search.awaited.push_back(host.node.id);
    }
  }
}

bool UdpRefusals::on_absent(const Peer& host, const msg::Absent& absent) {
  const auto found = searches_.find(absent.flow);
  if (found == searches_.end()) return false;
  Search& search = found->second;
  if (!is_barred(search) || absent.id != search.question) return false;
  if (std::erase(search.awaited, host.info.id) == 0 || !search.awaited.empty()) return false;
  if (search.revision == Revision::kNone && !search.spares_the_silent) return false;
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
