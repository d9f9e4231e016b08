#include "lab/sim/etcd.h"

#include <algorithm>

#include "fabric/peers/epochs.h"

namespace ff::lab::sim {
namespace {

constexpr Duration kSlowestWrite = 60ms;
constexpr Duration kSlowestWatch = 20ms;
constexpr Duration kReconnect = 200ms;

// Snapshots share their parts, so a change goes to a copy.
template <typename T>
T& edit(std::shared_ptr<const T>& part) {
  auto copy = std::make_shared<T>(*part);
  part = copy;
  return *copy;
}

NodeId id_at(Revision revision) { return NodeId{static_cast<uint32_t>(revision)}; }

// Whether there was such a host.
bool retire(Membership& next, const RetireHost& grounds, absl::FunctionRef<bool(const HostRecord&)> matches) {
  for (SiteMembers& site : next.sites) {
    const auto host = std::ranges::find_if(*site.hosts, matches);
    if (host == site.hosts->end()) continue;
    next.retired.push_back({host->node.id, next.revision});
    const bool is_fenced = grounds.silent_since && host->lease.is_unused_since(*grounds.silent_since);
    if (!grounds.has_stopped && !is_fenced) next.retired.back().may_run_at = host->node.wan_address;
    std::erase_if(edit(site.hosts), matches);
    return true;
  }
  return false;
}

}  // namespace

Etcd::Etcd(Timeline& timeline, const Plan& plan, const Network& network)
    : timeline_(timeline), plan_(plan), network_(network), sites_(plan.sites.size()) {
  Membership empty{.revision = Revision{1}};
  empty.sites.assign(plan.founders(), Sites::vacant());
  empty.mapping = plan.settings.mapping;
  commit(std::move(empty));
  for (Site& site : sites_) site.view = latest_;
  timeline_.every(kReconnect, [this] {
    for (SiteId site = 0; site < sites_.size(); ++site) publish(site);
  });
}

void Etcd::watch(SiteId site, Watcher watcher) { sites_[site].watchers.push_back(std::move(watcher)); }

bool Etcd::reachable(SiteId site) const {
  if (serves) return serves(site);
  // The operator keeps a member of etcd in each of the fabric's sites.
  const Roll members{latest_->site_record.members};
  return outages_ == 0 && elections_ == 0 &&
         members.sites.count([&](SiteId peer) { return network_.joined(site, peer); }) >= members.majority();
}

void Etcd::add_site(SiteId site) {
  Membership changed = next();
  while (changed.sites.size() <= site) {
    changed.site_record.names.emplace_back();
    changed.sites.emplace_back(Sites::vacant()).seating = std::make_shared<Seating>(
        seating_of_new_site(/*place_was_used=*/false, plan_.settings.shards, changed.revision));
  }
  changed.site_record.members.add(site);
  timeline_.trace("etcd {}: s{} is added", fmt::underlying(changed.revision), site);
  commit(std::move(changed));
}

void Etcd::remove_site(SiteId site) {
  Membership changed = next();
  changed.site_record.members.remove(site);
  timeline_.trace("etcd {}: s{} is removed", fmt::underlying(changed.revision), site);
  commit(std::move(changed));
}

void Etcd::set_panel_terms(PanelTerms terms) {
  Membership changed = next();
  changed.site_record.terms = terms;
  timeline_.trace("etcd {}: {} copies are wanted", fmt::underlying(changed.revision), terms.copies);
  commit(std::move(changed));
}

bool Etcd::stage_map(ShardMapping::Map map) {
  if (latest_->mapping.is_joint()) return false;
  Membership changed = next();
  ShardMapping& mapping = changed.mapping;
  if (mapping.stage() == MapStage::kSettled) mapping.step = mapping.step + 1;
  mapping.since = changed.revision;
  mapping.next = std::move(map);
  timeline_.trace("etcd {}: a map is staged", fmt::underlying(changed.revision));
  commit(std::move(changed));
  return true;
}

void Etcd::apply(const AdvanceMove& change) {
  if (latest_->mapping.since != change.based_on) return;
  Membership changed = next();
  changed.mapping = changed.mapping.advanced(changed.revision);
  timeline_.trace("etcd {}: the move is at step {}", fmt::underlying(changed.revision),
                  fmt::underlying(changed.mapping.step));
  commit(std::move(changed));
}

void Etcd::apply(const ChangeRoll& change) {
  if (latest_->site_record.revision != change.based_on) return;
  Membership changed = next();
  changed.site_record = change.applied_to(changed.site_record, changed.revision);
  timeline_.trace("etcd {}: the roll {:b} {}", fmt::underlying(changed.revision), change.sites.bits(),
                  changed.site_record.is_in_force() ? "is in force" : "is written");
  commit(std::move(changed));
}

NodeId Etcd::register_forwarder(NodeInfo node, uint16_t number, uint64_t ledger) {
  Membership changed = next();
  node.id = id_at(changed.revision);
  auto& forwarders = edit(changed.sites[node.site].forwarders);
  std::erase_if(forwarders, [&](const ForwarderRecord& record) { return record.number == number; });
  forwarders.push_back({node, number, ledger});
  std::ranges::sort(forwarders, {}, &ForwarderRecord::number);
  commit(std::move(changed));
  return node.id;
}

void Etcd::remove_forwarders(SiteId site) {
  Membership changed = next();
  edit(changed.sites[site].forwarders).clear();
  commit(std::move(changed));
}

void Etcd::remove_forwarder(const NodeInfo& node) {
  Membership changed = next();
  std::erase_if(edit(changed.sites[node.site].forwarders),
                [&](const ForwarderRecord& record) { return record.node == node; });
  commit(std::move(changed));
}

NodeId Etcd::register_host(HostRecord host) {
  Membership changed = next();
  host.node.id = id_at(changed.revision);
  // A first fleet that had to enrol would only make every run begin later.
  if (!changed.sites[host.node.site].seating->seats.empty()) host.nonce = fmt::underlying(changed.revision);
  retire(changed, {.has_stopped = true}, [&](const HostRecord& record) { return record.name == host.name; });
  edit(changed.sites[host.node.site].hosts).push_back(host);
  commit(std::move(changed));
  return host.node.id;
}

void Etcd::set_backends(const NodeInfo& host, std::vector<BackendRecord> backends) {
  if (host.site >= latest_->sites.size()) return;
  Membership changed = next();
  auto& hosts = edit(changed.sites[host.site].hosts);
  const auto record = std::ranges::find(hosts, host, &HostRecord::node);
  if (record == hosts.end()) return;
  record->backends = std::move(backends);
  commit(std::move(changed));
}

bool Etcd::set_lease(const NodeInfo& host, bool held) {
  const std::vector<HostRecord>& hosts = *latest_->sites[host.site].hosts;
  const auto record = std::ranges::find(hosts, host, &HostRecord::node);
  if (record == hosts.end()) return false;
  if (record->lease.is_held() == held) return true;
  Membership changed = next();
  ++edit(changed.sites[host.site].hosts)[record - hosts.begin()].lease.turns;
  timeline_.trace("etcd {}: #{} {} its lease", fmt::underlying(changed.revision), fmt::underlying(host.id),
                  held ? "takes" : "gives up");
  commit(std::move(changed));
  return true;
}

void Etcd::claim(ServicePort port, NodeId host) {
  Membership changed = next();
  changed.claims.set(port, host);
  changed.claims.reach(EtcdRevision{fmt::underlying(changed.revision)});
  timeline_.trace("etcd {}: port {} is #{}'s", fmt::underlying(changed.revision), port.port,
                  fmt::underlying(host));
  commit(std::move(changed));
}

void Etcd::request(SiteId from, const MembershipChange& change) {
  timeline_.after(timeline_.random(Chance::kEtcd).between(1ms, kSlowestWrite), [this, from, change] {
    if (reachable(from)) std::visit([this](const auto& write) { apply(write); }, change);
  });
}

void Etcd::apply(const Reseat& change) {
  for (SiteId site = 0; site < sites_.size(); ++site) {
    const bool matters = site == change.site || !change.urgent;
    if (matters && latest_->sites[site].seating->revision > change.based_on) return;
  }
  Membership changed = next();
  auto& seating = changed.sites[change.site].seating;
  seating = std::make_shared<Seating>(change.applied_to(*seating, plan_.settings.shards, changed.revision));
  std::string holders;
  for (const Seat& seat : seating->seats) holders += fmt::format(" #{}", fmt::underlying(seat.holder));
  timeline_.trace("etcd {}: s{} is seated{}", fmt::underlying(changed.revision), change.site, holders);
  commit(std::move(changed));
}

SiteSet Etcd::voters_at(Time at, ShardId shard) const {
  SiteSet voters = SiteSet::first(plan_.founders());
  for (const auto& [dealt_at, table] : deals_) {
    if (dealt_at <= at) voters = table[shard].panel.voters;
  }
  return voters;
}

const ShardMapping& Etcd::mapping_at(Time at) const { return std::prev(mappings_.upper_bound(at))->second; }

void Etcd::apply(const DealPanels& change) {
  if (newest_seating(*latest_) > change.based_on) return;
  deals_.emplace_back(timeline_.now(), change.table);
  Membership changed = next();
  changed.site_record.terms = changed.site_record.terms.value_or(change.terms);
  for (SiteId site = 0; site < changed.sites.size(); ++site) {
    std::optional<Seating> seating = deal_panels(*latest_, site, change.table, changed.revision);
    if (!seating) continue;
    std::string shards;
    for (size_t shard = 0; shard < change.table.size(); ++shard)
      shards += seating->seats[shard].votes() ? fmt::format(" {}", shard) : "";
    timeline_.trace("etcd {}: s{} votes on shards{}", fmt::underlying(changed.revision), site, shards);
    changed.sites[site].seating = std::make_shared<Seating>(std::move(*seating));
  }
  commit(std::move(changed));
}

void Etcd::apply(const RetireHost& change) {
  if (change.roll && change.roll != latest_->site_record.roll.since) return;
  Membership changed = next();
  const auto retired = std::ranges::find(changed.retired, change.host, &Retirement::host);
  if (retired != changed.retired.end() && retired->may_run_at && change.has_stopped) {
    retired->may_run_at.reset();
  } else if (!retire(changed, change,
                     [&](const HostRecord& record) { return record.node.id == change.host; })) {
    return;
  }
  timeline_.trace("etcd {}: #{} is retired", fmt::underlying(changed.revision), fmt::underlying(change.host));
  commit(std::move(changed));
}

void Etcd::apply(const ForgetHost& change) {
  Membership changed = next();
  const auto retired = std::ranges::find(changed.retired, change.host, &Retirement::host);
  if (retired == changed.retired.end() || (change.only_lapses && std::exchange(retired->has_lapsed, true)))
    return;
  if (!change.only_lapses) changed.retired.erase(retired);
  timeline_.trace("etcd {}: #{} {}", fmt::underlying(changed.revision), fmt::underlying(change.host),
                  change.only_lapses ? "has lapsed" : "is forgotten");
  commit(std::move(changed));
}

Membership Etcd::next() const {
  Membership changed = *latest_;
  changed.revision = Revision{static_cast<uint32_t>(changed.revision) + 1};
  return changed;
}

void Etcd::commit(Membership next) {
  SiteRecord& record = next.site_record;
  if (latest_ &&
      (record.members != latest_->site_record.members || record.terms != latest_->site_record.terms))
    record.revision = next.revision;
  if (!latest_ || next.mapping.step != latest_->mapping.step)
    mappings_[latest_ ? timeline_.now() : Time::min()] = next.mapping;
  build_steering(next, latest_.get());
  latest_ = std::make_shared<const Membership>(std::move(next));
  for (SiteId site = 0; site < sites_.size(); ++site) publish(site);
}

void Etcd::publish(SiteId site_id) {
  Site& site = sites_[site_id];
  if (!reachable(site_id)) return;
  site.reached_at = timeline_.now();
  if (site.sent == latest_->revision) return;
  site.sent = latest_->revision;
  timeline_.after(site.lag, [this, &site, snapshot = latest_] {
    if (snapshot->revision <= site.view->revision) return;
    site.view = snapshot;
    for (Watcher& watcher : site.watchers) {
      timeline_.after(timeline_.random(Chance::kEtcd).up_to(kSlowestWatch),
                      [&watcher, snapshot] { watcher(snapshot); });
    }
  });
}

}  // namespace ff::lab::sim
