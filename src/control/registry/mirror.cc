#include "control/registry/mirror.h"

#include <algorithm>

namespace ff {
namespace {

template <typename Map, typename Decode>
void store(Map& map, const typename Map::key_type& key, const etcd::Entry& change, Decode decode) {
  if (change.exists()) {
    map[key] = decode();
  } else {
    map.erase(key);
  }
}

}  // namespace

Mirror::Mirror(const Config& config) : keys_(config) { adopt(SiteRecord::founded_with(config.sites)); }

Mirror::Mirror(const Config& config, const etcd::Outcome& read) : Mirror(config) {
  learn_sites(read);
  for (const etcd::Entry& entry : read.entries) apply(entry);
  reach(read.revision);
}

void Mirror::learn_sites(const etcd::Outcome& read) {
  if (read.find(keys_.fabric()).exists()) adopt(site_record_in(read, keys_));
}

void Mirror::adopt(SiteRecord record) {
  sites_.resize(record.names.size());
  for (size_t site = 0; site < std::min(sites_.size(), site_record_.names.size()); ++site) {
    if (record.names[site] != site_record_.names[site]) sites_[site] = {};
  }
  keys_.set_sites(record.names);
  note(record.revision);
  site_record_ = std::move(record);
}

void Mirror::note_claim(ServicePort port, const etcd::Entry& change) {
  const NodeId host = decode_claim(change).host;
  claims_.set(port, host);
  if (host == NodeId::kNone) return;
  last_claims_[host] = std::max(last_claims_[host], change.modified);
  shared_last_claims_.reset();
}

void Mirror::apply(const etcd::Entry& change) {
  if (change.key == keys_.services()) services_ = change;
  const KeySpace::Meaning key = keys_.meaning_of(change.key);
  Site& site = sites_[key.site];
  const auto registration = [&] {
    Registration decoded = decode_registration(change, key.site);
    note(registered_at(decoded.node.id));
    return decoded;
  };
  switch (key.kind) {
    case KeySpace::Kind::kForwarder:
      store(site.forwarders, static_cast<uint16_t>(key.number), change, registration);
      site.shared.forwarders.reset();
      break;
    case KeySpace::Kind::kHost:
      store(site.hosts, key.host, change, registration);
      site.shared.hosts.reset();
      break;
    case KeySpace::Kind::kOverrides:
      store(site.overrides, key.host, change, [&] { return decode_overrides(change); });
      site.shared.hosts.reset();
      break;
    case KeySpace::Kind::kSeating:
      site.shared.seating = std::make_shared<Seating>(decode_seating(change, key.site));
      note(site.shared.seating->revision);
      break;
    case KeySpace::Kind::kRetired:
      store(retired_, NodeId{key.number}, change,
            [&] { return decode_tombstone(change, NodeId{key.number}); });
      if (!change.exists()) last_claims_.erase(NodeId{key.number});
      break;
    case KeySpace::Kind::kDrain:
      site.drains = decode_drains(change);
      break;
    case KeySpace::Kind::kDrainedServers:
      site.servers_drained = change.exists();
      site.shared.hosts.reset();
      break;
    case KeySpace::Kind::kClaim:
      note_claim(key.claimed, change);
      break;
    case KeySpace::Kind::kBlock:
      store(blocks_, change.key, change, [&] { return decode_block(change).on_own_clock(); });
      shared_blocks_.reset();
      break;
    case KeySpace::Kind::kClosedTuples:
      with_closed_tuples_ = decode_hosts_of_closed_tuples(change);
      break;
    case KeySpace::Kind::kOnceServed:
      once_served_.erase(static_cast<ServiceId>(key.number));
      if (change.exists()) once_served_.insert(static_cast<ServiceId>(key.number));
      break;
    case KeySpace::Kind::kLastNumber:
      skips_revisions_ = true;
      if (change.exists()) note(decode_number(change));
      break;
    case KeySpace::Kind::kSites:
      adopt(decode_site_record(change));
      break;
    case KeySpace::Kind::kMaps:
      maps_ = decode_map_record(change);
      note(maps_.since);
      break;
    case KeySpace::Kind::kOther:
      break;
  }
}

void Mirror::reach(EtcdRevision revision) {
  etcd_revision_ = revision;
  skips_revisions_ ? claims_.reach(revision) : note(as_revision(etcd::number_of(revision)));
}

Overrides Mirror::Site::overrides_of(const std::string& host,
                                     const std::vector<BackendRecord>& backends) const {
  const auto found = overrides.find(host);
  Overrides result = found == overrides.end() ? Overrides() : found->second;
  if (!servers_drained) return result;
  for (const BackendRecord& backend : backends) result[backend.name].draining = true;
  return result;
}

void Mirror::Site::rebuild() {
  if (!shared.forwarders) {
    auto records = std::make_shared<std::vector<ForwarderRecord>>();
    records->reserve(forwarders.size());
    for (const auto& [number, registration] : forwarders)
      records->push_back({registration.node, number, registration.ledger});
    shared.forwarders = std::move(records);
  }
  if (!shared.hosts) {
    auto records = std::make_shared<std::vector<HostRecord>>();
    for (const auto& [name, registration] : hosts) {
      records->push_back({registration.node, name,
                          overridden(registration.backends, overrides_of(name, registration.backends)),
                          registration.nonce, registration.lease, registration.exit_sites});
    }
    std::ranges::sort(*records, {}, [](const HostRecord& host) { return host.node.id; });
    shared.hosts = std::move(records);
  }
}

std::shared_ptr<const Membership> Mirror::snapshot() {
  auto next = std::make_shared<Membership>();
  next->revision = revision_;
  next->claims = claims_;
  if (!shared_last_claims_) shared_last_claims_ = std::make_shared<LastClaims>(last_claims_);
  next->last_claims = shared_last_claims_;
  if (!shared_blocks_) {
    shared_blocks_ = std::make_shared<Blocks>();
    for (const auto& [key, block] : blocks_) shared_blocks_->push_back(block);
  }
  next->blocks = shared_blocks_;
  next->site_record = site_record_;
  for (Site& site : sites_) {
    site.rebuild();
    next->sites.push_back(site.shared);
  }
  for (const auto& [host, retirement] : retired_) next->retired.push_back(retirement);
  for (const NodeId host : with_closed_tuples_) {
    if (!retired_.contains(host))
      next->retired.push_back({host, registered_at(host), {}, /*has_lapsed=*/true});
  }
  build_steering(*next, last_.get());
  last_ = std::move(next);
  return last_;
}

Marks Mirror::marks() const {
  Marks marks{.once_served = once_served_};
  for (SiteId site = 0; site < sites_.size(); ++site) {
    marks.drains.push_back(sites_[site].drains);
    marks.servers_drained.set(site, sites_[site].servers_drained);
  }
  return marks;
}

bool Mirror::is_claimed(SiteId site, uint16_t forwarder) const {
  const auto found = sites_[site].forwarders.find(forwarder);
  return found != sites_[site].forwarders.end() && found->second.claimed;
}

std::optional<Endpoint> Mirror::admin_of(const ForwarderRecord& forwarder) const {
  const auto& registered = sites_[forwarder.node.site].forwarders;
  const auto found = registered.find(forwarder.number);
  if (found == registered.end() || found->second.node.id != forwarder.node.id) return std::nullopt;
  return found->second.admin;
}

std::optional<Endpoint> Mirror::admin_of(const HostRecord& host) const {
  return sites_[host.node.site].hosts.at(host.name).admin;
}

}  // namespace ff
