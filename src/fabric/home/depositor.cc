#include "fabric/home/depositor.h"

namespace ff {
namespace {

constexpr Duration kRenewAfter = 5s;  // An agent that restarts loses its deposits.
constexpr size_t kScansPerEntry = 50;

}  // namespace

bool Depositor::withholds(ShardId shard, NodeId host) const {
  return std::ranges::any_of(deposits_[shard], [&](const Deposit& deposit) {
    return std::ranges::any_of(deposit.hosts,
                               [&](const Hosts& hosts) { return std::ranges::binary_search(*hosts, host); });
  });
}

void Depositor::on_kept(const Peer& keeper, const msg::DepositKept& kept) {
  if (kept.shard >= deposits_.size()) return;
  std::vector<Deposit>& deposits = deposits_[kept.shard];
  const auto deposit = std::ranges::find(deposits, keeper.info.id, &Deposit::keeper);
  if (deposit == deposits.end() || kept.id < deposit->wanted_from) return;
  deposit->hosts.erase(deposit->hosts.begin(), deposit->hosts.end() - 1);
  deposit->due = node_.now() + kRenewAfter;
  if (deposit->hosts.back()->empty()) deposits.erase(deposit);
}

Time Depositor::tick() {
  if (std::exchange(changes_seen_, node_.peers.changes()) != node_.peers.changes()) survey_hosts();
  if (idle_ || node_.now() < next_lap_) return idle_ ? Time::max() : next_lap_;
  for (; next_shard_ < deposits_.size(); ++next_shard_) {
    if (!allowance_.open(node_.now())) return allowance_.opens_at() + 500us;
    review(static_cast<ShardId>(next_shard_));
  }
  next_shard_ = 0;
  idle_ = silent_->empty() && std::ranges::all_of(deposits_, &std::vector<Deposit>::empty);
  return next_lap_ = node_.now() + kBeat;
}

// With no quorum in sight the silence is more likely our own, and nearly the whole table would have to go.
void Depositor::survey_hosts() {
  const Membership& membership = *node_.peers.membership();
  std::vector<NodeId> silent;
  for (const Retirement& retirement : membership.retired) silent.push_back(retirement.host);
  keepers_.clear();
  for (size_t step = 0; step < node_.settings.sites; ++step) {
    const bool keeps = keepers_.empty();
    for (const HostRecord& host : *membership.sites[(node_.self.site + step) % node_.settings.sites].hosts) {
      const NodeId id = host.node.id;
      if (node_.peers.alive(id)) {
        if (keeps) keepers_.push_back(id);
      } else if (node_.peers.has_quorum() || is_silent_.contains(id)) {
        silent.push_back(id);
      }
    }
  }
  std::ranges::sort(silent);
  if (silent == *silent_) return;
  is_silent_ = {silent.begin(), silent.end()};
  silent_ = silent.empty() ? none_ : std::make_shared<const std::vector<NodeId>>(silent);
  idle_ = false;
  next_shard_ = 0;
  next_lap_ = {};
}

// The latest of our site's seatings that is known to have this forwarder in the seat.
Revision Depositor::held_at(ShardId shard) const {
  const Seating& seating = *node_.peers.membership()->sites[node_.self.site].seating;
  return std::max(seats_.config(shard).seats[node_.self.site].since, seating.revision);
}

void Depositor::review(ShardId shard) {
  std::vector<Deposit>& deposits = deposits_[shard];
  // They are its successor's now, and no later holder will trust them.
  if (!transfers_.caught_up(shard)) return deposits.clear();
  std::erase_if(deposits, [&](const Deposit& deposit) { return node_.peers.retired(deposit.keeper); });
  if (!silent_->empty() && !keepers_.empty() &&
      (deposits.empty() || !node_.peers.alive(deposits.back().keeper))) {
    const NodeId keeper = keepers_[shard % keepers_.size()];
    const auto known = std::ranges::find(deposits, keeper, &Deposit::keeper);
    known != deposits.end() ? std::swap(*known, deposits.back()) : deposits.push_back({.keeper = keeper});
  }
  for (Deposit& deposit : deposits) {
    if (!node_.peers.alive(deposit.keeper)) continue;
    const Hosts& wanted = &deposit == &deposits.back() ? silent_ : none_;
    if (deposit.hosts.empty() || deposit.hosts.back() != wanted) {
      deposit.hosts.push_back(wanted);
      deposit.wanted_from = last_id_ + 1;
    } else if (node_.now() < deposit.due && deposit.held_at == held_at(shard)) {
      continue;
    }
    send(shard, deposit);
  }
}

void Depositor::send(ShardId shard, Deposit& deposit) {
  const std::vector<NodeId>& hosts = *deposit.hosts.back();
  deposit.held_at = held_at(shard);
  deposit.due = node_.now() + patience_for(node_.peers.round_trip(*node_.peers.find(deposit.keeper))) + kBeat;
  msg::Page whole{.id = ++last_id_, .shard = shard, .last = UINT32_MAX, .cover = {deposit.held_at, hosts}};
  size_t scanned = 0;
  if (!hosts.empty()) {
    scanned = votes_.table().size(shard);
    votes_.table().select(
        shard, [&](const Vote& vote) { return is_silent_.contains(NodeId{vote.host}); },
        [&](const auto& flow, const Vote& vote) {
          whole.entries.push_back(votes_.listed(flow.unpack(), vote));
        });
  }
  split_into_pages(node_, whole, [&](const msg::Page& page) {
    node_.post.send(deposit.keeper, msg::Deposit{node_.clocks.ballot(), seats_.epoch(shard), page});
  });
  allowance_.spend(node_.now(), node_.load.weigh(1 + whole.entries.size() + scanned / kScansPerEntry));
}

// The successor knows only what may stand, and sends each deposit again.
void Depositor::carry(Archive& archive) {
  archive(last_id_);
  for (std::vector<Deposit>& deposits : deposits_) {
    deposits.resize(archive.count(deposits.size()));
    for (Deposit& deposit : deposits) {
      std::vector<NodeId> all;
      for (const Hosts& hosts : deposit.hosts) all.insert(all.end(), hosts->begin(), hosts->end());
      std::ranges::sort(all);
      archive(deposit.keeper, all);
      if (!archive.loading()) continue;
      deposit.hosts = {std::make_shared<std::vector<NodeId>>(std::move(all))};
      idle_ = false;
    }
  }
}

}  // namespace ff
