#include "fabric/placement/residents.h"

#include "fabric/cluster/affinity.h"
#include "fabric/peers/epochs.h"

namespace ff {
namespace {

constexpr size_t kEntriesPerSlice = 8192;

}  // namespace

// An address that is on two hosts stays with the one that had it first, for as long as that accepts.
void Residents::on_resident(const msg::Resident& resident) {
  const std::optional<Key> key = address_key(node_, resident.flow);
  if (!key) return;
  if (resident.spread) seats_.send(key->shard, msg::Resident{resident.flow, resident.host, false});
  if (!seats_.mine(key->shard)) return;
  const Entry fresh{resident.host, node_.now().time_since_epoch().count()};
  if (Entry* entry = table_.find(*key)) {
    if (entry->host == resident.host || !node_.peers.accepts(entry->host, service_of(*key))) *entry = fresh;
  } else if (table_.size() < node_.settings.max_flows) {
    table_.add(*key, fresh);
  }
  if (key->shard < saved_shards_) changed_.push_back(*key);
}

NodeId Residents::host_of(const Key& address) const {
  const Entry* entry = table_.find(address);
  return entry != nullptr ? NodeId{entry->host} : NodeId::kNone;
}

Peer* Residents::home_for(const Flow& flow) const {
  const std::optional<Key> key = address_key(node_, flow);
  if (!key) return nullptr;
  const auto& seats = seats_.config(key->shard).seats;
  const auto newness = [&](SiteId site) {
    const bool lacks_news = site == node_.self.site && node_.now() < lacks_news_until_;
    return lacks_news ? Revision{UINT32_MAX} : std::max(seats[site].since, seasoned_);
  };
  std::optional<SiteId> best;
  if (seats_.alive(key->shard, node_.self.site)) best = node_.self.site;
  if (!best || newness(*best) > seasoned_) {
    for (const SiteId site : node_.peers.sites_nearest_first()) {
      if (seats_.alive(key->shard, site) && (!best || newness(site) < newness(*best))) best = site;
    }
  }
  return best ? node_.peers.find(seats[*best].holder) : nullptr;
}

Time Residents::tick() {
  if (std::exchange(changes_seen_, seats_.changes()) != seats_.changes()) changed_at_ = node_.now();
  if (node_.now() - changed_at_ >= kNewHomeLearnsWithin)
    seasoned_ = newest_seating(*node_.peers.membership());
  if (node_.peers.out_of_touch()) lacks_news_until_ = node_.now() + kNewHomeLearnsWithin;
  if (table_.size() == 0) return Time::max();
  const Time::rep oldest = (node_.now() - kResidentLasts).time_since_epoch().count();
  return sweeper_.run(node_.now(), [&](ShardId shard) {
    const size_t scanned = table_.size(shard);
    table_.sweep(shard, [&](const auto& /*address*/, const Entry& entry) { return entry.heard_at > oldest; });
    return scanned;
  });
}

bool Residents::save_slice(Archive& archive) {
  std::vector<Carried> slice;
  const auto add = [&](const Flow& address, const Entry& entry) {
    slice.push_back({address, entry.host, Time{Duration{Time::rep{entry.heard_at}}}});
  };
  for (const Key& key : std::exchange(changed_, {})) {
    if (const Entry* entry = table_.find(key)) add(key.flow, *entry);
  }
  const size_t enough = slice.size() + kEntriesPerSlice;
  for (; saved_shards_ < node_.settings.shards && slice.size() < enough; ++saved_shards_) {
    table_.scan(static_cast<ShardId>(saved_shards_),
                [&](const auto& address, const Entry& entry) { add(address.unpack(), entry); });
  }
  archive(slice, seasoned_);
  return saved_shards_ == node_.settings.shards;
}

void Residents::load_slice(Archive& archive) {
  std::vector<Carried> slice;
  archive(slice, seasoned_);
  for (const auto& [address, host, heard_at] : slice) {
    const Key key = node_.hasher.key(address);
    const Entry entry{host, heard_at.time_since_epoch().count()};
    Entry* known = table_.find(key);
    (known != nullptr ? *known : table_.add(key, entry)) = entry;
  }
}

void Residents::abandon_handover() {
  saved_shards_ = 0;
  changed_.clear();
}

}  // namespace ff
