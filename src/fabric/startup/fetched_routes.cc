#include "fabric/startup/fetched_routes.h"

#include "fabric/peers/epochs.h"
#include "fabric/tables/pages.h"

namespace ff {
namespace {

// A host keeps a tuple for kLinger + kMargin after it has given its route.
constexpr Duration kLifetime = kLinger;
constexpr Duration kAskAgainAfter = kLifetime / 3;
constexpr int64_t kScansPerSecond = 2'000'000;

}  // namespace

FetchedRoutes::FetchedRoutes(Node& node)
    : node_(node), table_(node.hasher), sweeper_(node.settings.shards, kLifetime / 3, kScansPerSecond) {}

bool FetchedRoutes::lasts(const Entry& entry) const {
  return entry.at() <= node_.now() && node_.now() - entry.at() < kLifetime;
}

const FetchedRoutes::Entry* FetchedRoutes::find(const Key& key) const {
  const Entry* entry = table_.find(key);
  return entry != nullptr && lasts(*entry) ? entry : nullptr;
}

bool FetchedRoutes::learn(const Flow& flow, Route route, uint64_t question) {
  const Entry given{route, date_of(question), true};
  return put(flow, lasts(given) ? given : Entry{route, node_.now(), false});
}

void FetchedRoutes::share(const msg::Page& page) {
  for (const msg::Listed& listed : page.entries) {
    const ShardId bucket = node_.hasher.key(listed.flow).shard;
    if (bucket != page.shard && node_.peers.membership() != nullptr && !fetches(bucket))
      node_.transport.send(fetcher_of(bucket), msg::Found{listed.flow, listed.route});
  }
}

void FetchedRoutes::check(const Flow& flow, Route hint) {
  if (put(flow, {hint, node_.now(), false})) ask_host(flow, hint.host);
}

bool FetchedRoutes::put(const Flow& flow, const Entry& entry) {
  if (entry.hold == HoldId::kNone) return false;
  const Key key = node_.hasher.key(flow);
  const auto rank = [](const Entry& one) { return std::pair(bool{one.given}, one.at()); };
  if (Entry* known = table_.find(key)) {
    if (!lasts(*known) || rank(entry) >= rank(*known)) *known = entry;
  } else {
    table_.add(key, entry);  // Past any limit, as in a rebuild: a client with no route would be reset.
  }
  return true;
}

void FetchedRoutes::take_over(const FetchedRoutes& earlier) {
  earlier.each([this](const Flow& flow, const Entry& entry) { put(flow, entry); });
}

void FetchedRoutes::forget(const Flow& flow, Route route) {
  table_.erase(node_.hasher.key(flow), [&](const Entry& entry) { return entry.route() == route; });
}

void FetchedRoutes::each(absl::FunctionRef<void(const Flow&, const Entry&)> visit) const {
  for (uint32_t shard = 0; shard < node_.settings.shards; ++shard) {
    table_.select(
        static_cast<ShardId>(shard), [this](const Entry& entry) { return lasts(entry); },
        [&](const auto& flow, const Entry& entry) { visit(flow.unpack(), entry); });
  }
}

std::vector<std::pair<Flow, Route>> FetchedRoutes::list() const {
  std::vector<std::pair<Flow, Route>> listed;
  each([&](const Flow& flow, const Entry& entry) { listed.emplace_back(flow, entry.route()); });
  return listed;
}

void FetchedRoutes::tick() {
  sweeper_.run(node_.now(), [this](ShardId shard) {
    const size_t scanned = table_.size(shard);
    table_.sweep(shard, [this](const auto&, const Entry& entry) { return lasts(entry); });
    return scanned;
  });
}

NodeId FetchedRoutes::host_of(const Key& key) const {
  const Entry* entry = find(key);
  return entry != nullptr && entry->given ? entry->route().host : NodeId::kNone;
}

bool FetchedRoutes::tunnel(const Packet& packet, const Key& key) {
  const Entry* entry = find(key);
  if (entry == nullptr || !entry->given) return false;
  node_.transport.send(entry->host, msg::Data{entry->hold, packet.bytes});
  node_.counters.add(Counter::kTunnelled);
  if (node_.now() - entry->at() > kAskAgainAfter) ask_host(key.flow, entry->host);
  return true;
}

void FetchedRoutes::tell(Peer& asker, const Flow& flow) {
  const Entry* entry = find(node_.hasher.key(flow));
  if (entry != nullptr) node_.transport.send(asker, msg::Found{flow, entry->route()});
}

Time FetchedRoutes::ask_agents() {
  if (next_sweep_.due(node_.now())) sweep_ = {};
  const Time due =
      sweep_.run(node_, node_.transport, [this](ShardId shard) { return fetches(shard); }, node_.now());
  if (due != Time::max() || !std::exchange(asks_again_, false)) return due;
  sweep_ = {};
  return node_.now();
}

void FetchedRoutes::ask_host(const Flow& flow, NodeId host) {
  node_.transport.send(host, msg::Query{dated_id(node_.now(), 0), flow, msg::Asker::kSearch});
}

bool FetchedRoutes::ask_every_host(const Flow& flow) {
  if (!questions_.open(node_.now())) return false;
  for (const SiteMembers& site : node_.peers.membership()->sites) {
    for (const HostRecord& host : *site.hosts) ask_host(flow, host.node.id);
    questions_.spend(node_.now(), site.hosts->size());
  }
  return true;
}

// All of a flow's waiting packets are tried in one go, and one question serves them all.
void FetchedRoutes::ask_about(const Key& key) {
  if (std::exchange(asked_at_, node_.now()) != node_.now()) asked_.clear();
  if (!asked_.insert(key.flow).second) return;
  if (const Entry* hint = find(key)) ask_host(key.flow, hint->host);
  if (!fetches(key.shard))
    node_.transport.send(fetcher_of(key.shard), msg::Read{0, key.flow, Revision::kNone});
}

// The process that was last registered with the number of the shard's local home.
NodeId FetchedRoutes::fetcher_of(ShardId shard) const {
  const SiteMembers& site = node_.peers.membership()->sites[node_.self.site];
  if (site.seating->seats.empty()) return NodeId::kNone;
  const NodeId holder = site.seating->seats[shard].holder;
  const NodeId successor = successor_of(site, holder);
  return successor != NodeId::kNone ? successor : holder;
}

bool FetchedRoutes::fetches(ShardId shard) const {
  const Peer* fetcher = node_.peers.find(fetcher_of(shard));
  return fetcher != nullptr && fetcher->info.address == node_.self.address;
}

}  // namespace ff
