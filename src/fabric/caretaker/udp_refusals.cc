#include "fabric/caretaker/udp_refusals.h"

namespace ff {
namespace {

// The packet may be its client's second try, a second after the first, and the answers take a round trip.
constexpr Duration kAskAfter = 600ms;
constexpr Duration kBarLasts = 400ms;  // Longer than any round trip.
constexpr Duration kBetweenAsks = 100ms;

}  // namespace

void UdpRefusals::pursue(const Packet& packet, Time received) {
  const Time now = node_.now();
  if (packet.kind != PacketKind::kUdp || now - received < kAskAfter || !questions_.open(now)) return;
  if (!node_.is_genuine(packet) || !find_service(node_.settings.services, packet.flow)) return;
  Search& search = searches_[packet.flow];
  if (!is_barred(search)) begin(search);
  if (now < search.ask_at) return;
  search.ask_at = now + kBetweenAsks;
  questions_.spend(now, search.awaited.size());
  for (const NodeId host : search.awaited) node_.post.send(host, msg::Query{search.question, packet.flow});
}

void UdpRefusals::begin(Search& search) const {
  const Membership& membership = *node_.peers.membership();
  search.barred_until = node_.clocks.ballot() + kBarLasts;
  search.question = QuestionId::relying_on(membership.revision).with_bar(search.barred_until).value();
  search.awaited.clear();
  for (const SiteMembers& site : membership.sites) {
    for (const HostRecord& host : *site.hosts) search.awaited.push_back(host.node.id);
  }
}

bool UdpRefusals::on_absent(const Peer& host, const msg::Absent& absent) {
  // The bar ends by the host's clock, and ours may have heard no other yet.
  const Ballot its_clock = absent.floor + kFloorLag;
  node_.clocks.adopt(its_clock);
  const auto found = searches_.find(absent.flow);
  if (found == searches_.end()) return false;
  Search& search = found->second;
  const bool bars = is_barred(search) && search.barred_until <= its_clock + kLongestBar;
  if (!bars || absent.id != search.question) return false;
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
    absl::erase_if(searches_, [&](const auto& entry) { return !is_barred(entry.second); });
}

}  // namespace ff
