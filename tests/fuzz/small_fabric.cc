#include "tests/fuzz/small_fabric.h"

#include <algorithm>

#include "packet/parse.h"
#include "tests/fuzz/require.h"

namespace ff::fuzzing {
namespace {

constexpr Duration kLatency = 2ms;
constexpr Duration kLongestStart = 2s;
constexpr int kMostTicksAtOnce = 1000;
constexpr size_t kMostInFlight = 10'000;
constexpr uint16_t kBackends = 3;

template <typename T>
std::shared_ptr<const T> share(T value) {
  return std::make_shared<const T>(std::move(value));
}

NodeInfo host_info(SiteId site) { return node_info(1 + kSites + site); }

bool is_host(NodeId id) { return id > NodeId{kSites} && id <= NodeId{2 * kSites}; }

bool ready(const std::optional<Forwarder>& forwarder) {
  const ForwarderStatus status = forwarder->status();
  return status.seats_caught_up == status.seats && status.hosts_accepting == kSites &&
         status.announcement == Announcement::kPreferred;
}

}  // namespace

SmallFabric::SmallFabric() {
  next_.revision = Revision{2 * kSites + 1};
  for (SiteId site = 0; site < kSites; ++site) {
    next_.sites.push_back(
        {.hosts = share(std::vector<HostRecord>{{host_info(site), "host", {{"game"}, {"chat", 1}}}}),
         .seating = share(Seating{})});
    seat(node_info(1 + site));
  }
  publish();
  for (SiteId site = 0; site < kSites; ++site) {
    forwarders_[site].emplace(settings_, node_info(1 + site), published_, static_cast<Unplugged&>(*this),
                              now_);
    restart_agent(site);
  }
  while (!std::ranges::all_of(forwarders_, ready)) {
    require(now_ < kStart + kLongestStart, "an undisturbed fabric becomes ready");
    run_for(50ms);
  }
}

void SmallFabric::seat(const NodeInfo& forwarder) {
  SiteMembers& site = next_.sites[forwarder.site];
  site.forwarders = share(std::vector<ForwarderRecord>{{forwarder, 0}});
  site.seating = share(reseat(*site.seating, *site.forwarders, settings_.shards, next_.revision));
}

void SmallFabric::publish() {
  // Building Maglev tables would take most of a run.
  static const std::shared_ptr<const Membership> first = [&] {
    Membership membership = next_;
    build_steering(membership, nullptr);
    return share(membership);
  }();
  if (published_) build_steering(next_, published_.get());
  if (!published_) next_ = *first;
  published_ = share(next_);
  next_.revision = Revision{static_cast<uint32_t>(next_.revision) + 1};
  for (SiteId site = 0; site < kSites && forwarders_[site]; ++site) {
    forwarders_[site]->on_membership(published_, now_);
    if (site != rebooted_) agents_[site]->on_membership(published_, now_);
  }
}

void SmallFabric::restart_agent(SiteId site) {
  agents_[site].emplace(settings_, host_info(site), tables_[site].bytes, static_cast<Unplugged&>(*this),
                        now_);
  set_accepting(site, true);
  agents_[site]->on_membership(published_, now_);
}

void SmallFabric::reboot_host_with_its_id(SiteId site) {
  Membership restored = *published_;
  std::vector<HostRecord> hosts = *restored.sites[site].hosts;
  ++hosts.front().nonce;
  restored.sites[site].hosts = share(std::move(hosts));
  rebooted_ = site;
  agents_[site].reset();
  tables_[site] = {};
  const auto others = std::exchange(published_, share(std::move(restored)));
  restart_agent(site);
  published_ = others;
}

void SmallFabric::replace_forwarder(SiteId site) {
  // An id tells its node's site, so some revisions pass.
  auto id = static_cast<uint32_t>(next_.revision);
  while (node_info(id).site != site) ++id;
  next_.revision = Revision{id};
  seat(node_info(id));
  publish();
  forwarders_[site].emplace(settings_, node_info(id), published_, static_cast<Unplugged&>(*this), now_);
}

void SmallFabric::retire_host(SiteId site) {
  if (next_.sites[site].hosts->empty()) return;
  next_.sites[site].hosts = share(std::vector<HostRecord>{});
  next_.retired.push_back({host_info(site).id, next_.revision});
  publish();
}

void SmallFabric::change_membership(const MembershipChange& change) {
  if (std::holds_alternative<RetireHost>(change) || std::holds_alternative<ForgetHost>(change))
    asked_ = change;
}

void SmallFabric::apply_retirements() {
  const std::optional<MembershipChange> change = std::exchange(asked_, std::nullopt);
  if (!change) return;
  if (const auto* retire = std::get_if<RetireHost>(&*change))
    return retire_host(node_info(static_cast<uint32_t>(retire->host)).site);
  const auto [host, only_lapses] = std::get<ForgetHost>(*change);
  const auto retired = std::ranges::find(next_.retired, host, &Retirement::host);
  if (retired == next_.retired.end()) return;
  retired->has_lapsed = true;
  if (!only_lapses) next_.retired.erase(retired);
  publish();
}

void SmallFabric::set_accepting(SiteId site, bool accepting) {
  agents_[site]->set_backends(
      {{.accepting = accepting}, {.accepting = accepting}, {.service = 1, .accepting = accepting}});
}

void SmallFabric::from_player(SiteId site, Bytes packet) {
  forwarders_[site]->on_player_packets({&packet, 1}, now_, now_);
}

void SmallFabric::from_servers(MutableBytes packet) {
  for (std::optional<Agent>& agent : agents_) agent->on_server_packet(packet, now_);
}

void SmallFabric::deliver(InFlight& letter) {
  if (cut_off_ != NodeId::kNone && (letter.header.from == cut_off_ || letter.header.to == cut_off_)) return;
  Writer writer;
  begin_datagram(writer, node_info(static_cast<uint32_t>(letter.header.from)).address);
  if (!letter.body.empty()) std::ranges::copy(letter.body, writer.extend(letter.body.size()));
  letter.header.sequence = sequences_[{letter.header.from, letter.header.to, letter.header.channel}]++;
  const Bytes datagram = sealer_.seal(writer, letter.header);
  const SiteId site = node_info(static_cast<uint32_t>(letter.header.to)).site;
  is_host(letter.header.to) ? agents_[site]->on_datagram(datagram, now_)
                            : forwarders_[site]->on_datagram(datagram, now_);
}

Time SmallFabric::tick_all() {
  for (int ticks = 0;; ++ticks) {
    Time due = Time::max();
    for (SiteId site = 0; site < kSites; ++site) {
      due = std::min({due, forwarders_[site]->tick(now_), agents_[site]->tick(now_)});
    }
    if (due > now_) return due;
    require(ticks < kMostTicksAtOnce, "a node with nothing to read goes to sleep");
  }
}

void SmallFabric::run_for(Duration span) {
  const Time end = now_ + span;
  while (true) {
    for (InFlight& letter : std::exchange(in_flight_, {})) deliver(letter);
    const Time due = tick_all();
    if (now_ >= end) return;
    now_ = std::min(end, in_flight_.empty() ? due : now_ + kLatency);
  }
}

void SmallFabric::send_datagram(const Endpoint& /*to*/, Bytes datagram) {
  const auto result = sealer_.open(datagram);
  const auto* opened = std::get_if<Opened>(&result);
  if (opened == nullptr) return;  // A relay passes on whatever it was given.
  in_flight_.push_back({opened->header, {opened->body.begin(), opened->body.end()}});
  require(in_flight_.size() < kMostInFlight, "datagrams do not multiply");
}

void SmallFabric::send_to_player(const IpAddress& player, Bytes packet) {
  require(parse_packet(packet, Direction::kToClient).flow.client.address == player,
          "a player is sent only its own packets");
  on_player_packet(packet);
}

void SmallFabric::send_to_server(uint16_t backend, Bytes packet) {
  require(backend < kBackends, "the backend exists");
  const PacketKind kind = parse_packet(packet, Direction::kToServer).kind;
  require(kind != PacketKind::kMalformed && kind != PacketKind::kTruncated, "a server gets whole packets");
  on_server_packet(backend, packet);
}

}  // namespace ff::fuzzing
