#include "fabric/recovery/depositor.h"

#include "fabric/base/invariant.h"

namespace ff {
namespace {

constexpr Duration kRenewAfter = 5s;  // An agent that restarts loses its deposits.
constexpr Duration kLongestLeave = 2s;
constexpr Duration kDepositingTakes = 1s;  // At most, for as many votes as a forwarder is sized for.
constexpr uint32_t kMostDoublings = 3;
constexpr size_t kScansPerEntry = 50;
constexpr size_t kHostsPerEntry = 10;

}  // namespace

bool Depositor::withholds(ShardId shard, NodeId host) const {
  if (const auto found = inherited_.find(shard); found != inherited_.end()) {
    const auto names = [&](const Inherited& one) {
      return std::ranges::binary_search(one.cover.hosts, host);
    };
    if (std::ranges::any_of(found->second, names)) return true;
  }
  if (!may_be_named_[hole_of(host)]) return false;
  return std::ranges::any_of(deposits_[shard], [&](const Deposit& deposit) {
    return std::ranges::any_of(deposit.hosts,
                               [&](const Hosts& hosts) { return std::ranges::binary_search(*hosts, host); });
  });
}

void Depositor::leave() {
  if (!leave_by_) leave_by_ = node_.now() + kLongestLeave;
}

// It votes on while its site's transfers end, since a round may need it.
bool Depositor::must_deposit_all() const {
  if (!leave_by_) return false;
  const bool settled = transfers_.all_caught_up() && !transfers_.is_former_holder();
  return settled || node_.now() >= *leave_by_ - kDepositingTakes;
}

bool Depositor::has_left() const {
  if (leave_by_ && node_.now() >= *leave_by_) return true;
  if (!deposits_all_) return false;
  if (keepers_.empty()) return true;
  for (size_t shard = 0; shard < deposits_.size(); ++shard) {
    if (seats_.votes(static_cast<ShardId>(shard)) && !is_kept(static_cast<ShardId>(shard))) return false;
  }
  return true;
}

bool Depositor::is_kept(ShardId shard) const {
  if (deposits_[shard].empty()) return false;
  const Deposit& deposit = deposits_[shard].back();
  return !deposit.hosts.empty() && deposit.hosts.back() == silent_ && deposit.unanswered == 0 &&
         deposit.held_at == held_at(shard);
}

void Depositor::on_kept(const Peer& keeper, const msg::DepositKept& kept) {
  if (kept.shard >= deposits_.size()) return;
  std::vector<Deposit>& deposits = deposits_[kept.shard];
  const auto deposit = std::ranges::find(deposits, keeper.info.id, &Deposit::keeper);
  // With no hosts nothing has been sent yet, and this answers an earlier deposit.
  if (deposit == deposits.end() || deposit->hosts.empty() || kept.id < deposit->wanted_from) return;
  deposit->hosts.erase(deposit->hosts.begin(), deposit->hosts.end() - 1);
  deposit->due = node_.now() + kRenewAfter;
  deposit->unanswered = 0;
  if (deposit->hosts.back()->empty()) deposits.erase(deposit);
  note_keepers(kept.shard);
}

// An heir's promises have no place there.
void Depositor::note_keepers(ShardId shard) {
  Bookmark::Keepers keepers{};
  if (deposits_[shard].size() > keepers.size() || inherited_.contains(shard)) {
    keepers = Bookmark::kTooManyKeepers;
  } else {
    std::ranges::transform(deposits_[shard], keepers.begin(), &Deposit::keeper);
  }
  bookmark_.note_keepers(shard, keepers);
}

// Until a keeper has confirmed a new version, its deposit may speak for any host.
void Depositor::resume() {
  const Membership& membership = *node_.peers.membership();
  auto all = std::make_shared<std::vector<NodeId>>();
  for (const Retirement& retirement : membership.retired) all->push_back(retirement.host);
  for (const SiteMembers& site : membership.sites) {
    for (const HostRecord& host : *site.hosts) all->push_back(host.node.id);
  }
  std::ranges::sort(*all);
  for (size_t index = 0; index < deposits_.size(); ++index) {
    const auto shard = static_cast<ShardId>(index);
    // Like an heir's promise, this must last until the seat comes.
    if (bookmark_.keepers(shard) == Bookmark::kTooManyKeepers) {
      inherited_[shard].push_back({.cover = {.hosts = *all}});
      continue;
    }
    for (const NodeId keeper : bookmark_.keepers(shard)) {
      if (keeper != NodeId::kNone) deposits_[shard].push_back({keeper, {all}, held_at(shard)});
    }
  }
  may_be_named_.set();
  has_granted_ = true;
  next_shard_ = 0;
}

void Depositor::on_bequest(Peer& keeper, const msg::Bequest& bequest) {
  if (bequest.shard >= deposits_.size()) return;
  const bool agrees = !has_granted_ && node_.settings.takes(Shortcut::kHeirs);
  if (agrees) {
    bookmark_.note_read(bequest.cover.held_at);
    bookmark_.note_keepers(bequest.shard, Bookmark::kTooManyKeepers);
  }
  transport_.send(keeper, msg::Heir{bequest.shard, bequest.id, agrees});
  if (!agrees) return;
  std::vector<Inherited>& inherited = inherited_[bequest.shard];
  const auto is_same = [&](const Inherited& one) {
    return one.keeper == keeper.info.id && one.cover.held_at == bequest.cover.held_at &&
           one.cover.hosts == bequest.cover.hosts;
  };
  if (std::ranges::none_of(inherited, is_same)) inherited.push_back({keeper.info.id, bequest.cover});
  next_lap_ = {};
}

std::vector<NodeId> Depositor::keepers_of(const Inherited& inherited) const {
  if (inherited.keeper != NodeId::kNone) return {inherited.keeper};
  std::vector<NodeId> keepers = inherited.cover.hosts;
  std::erase_if(keepers, [&](NodeId host) { return node_.peers.retired(host); });
  return keepers;
}

// Any sooner, a withdrawal could take the deposit from its own rebuild.
void Depositor::take_on_inherited(ShardId shard) {
  const auto found = inherited_.find(shard);
  if (found == inherited_.end() || !transfers_.caught_up(shard)) return;
  std::vector<Deposit>& deposits = deposits_[shard];
  std::erase_if(found->second, [&](const Inherited& one) {
    if (seats_.config(shard).seats[node_.self.site].since <= one.cover.held_at) return false;
    const Hosts hosts = std::make_shared<const std::vector<NodeId>>(one.cover.hosts);
    for (const NodeId keeper : keepers_of(one)) {
      auto deposit = std::ranges::find(deposits, keeper, &Deposit::keeper);
      if (deposit == deposits.end()) deposit = deposits.insert(deposits.begin(), {.keeper = keeper});
      // As the last of its hosts, these make review() send a new version.
      deposit->hosts.push_back(hosts);
      deposit->wanted_from = last_id_ + 1;
      deposit->held_at = held_at(shard);
    }
    for (const NodeId host : one.cover.hosts) may_be_named_.set(hole_of(host));
    return true;
  });
  if (found->second.empty()) inherited_.erase(found);
}

Time Depositor::tick() {
  const std::pair changes{node_.peers.changes(), transfers_.changes()};
  const bool begins_to_leave = !deposits_all_ && must_deposit_all();
  deposits_all_ |= begins_to_leave;
  if (changes.first != changes_seen_.first || begins_to_leave) survey_hosts();
  if (std::exchange(changes_seen_, changes) != changes &&
      (has_deposits_ || !silent_->empty() || !inherited_.empty()))
    next_lap_ = {};
  if (next_shard_ == deposits_.size()) {
    // Under a stream of changes, a lap begins at most once a beat unless the silent hosts are others.
    const Time due = std::max(next_lap_, rest_until_);
    if (node_.now() < due) return due;
    next_shard_ = 0;
    next_lap_ = Time::max();
    rest_until_ = node_.now() + kBeat;
    has_deposits_ = stuck_ = false;
  }
  for (; next_shard_ < deposits_.size(); ++next_shard_) {
    if (!allowance_.open(node_.now())) return allowance_.opens_at() + 500us;
    review(static_cast<ShardId>(next_shard_));
    note_keepers(static_cast<ShardId>(next_shard_));
  }
  if (!has_deposits_) may_be_named_ = may_be_silent_;
  return std::max(next_lap_, rest_until_);
}

// It has registered, and its first beat is on the way. A deposit would only hold up its first connections.
bool Depositor::is_starting(NodeId host) const {
  const Peer& peer = *node_.peers.find(host);
  return registered_at(host) > registered_at(node_.self.id) && !started_.contains(host) && peer.excepted &&
         peer.contact == Contact::kUnheard && !peer.doubted_since;
}

// With no quorum in sight the silence is more likely our own, and nearly the whole table would have to go.
void Depositor::survey_hosts() {
  const Membership& membership = *node_.peers.membership();
  std::vector<NodeId> silent;
  for (const Retirement& retirement : membership.retired) silent.push_back(retirement.host);
  size_t hosts = silent.size();
  keepers_.clear();
  absl::erase_if(started_, [&](NodeId host) { return node_.peers.retired(host); });
  for (size_t step = 0; step < node_.settings.sites; ++step) {
    const bool keeps = keepers_.empty() && node_.settings.takes(Shortcut::kDeposits);
    for (const HostRecord& host : *membership.sites[(node_.self.site + step) % node_.settings.sites].hosts) {
      const NodeId id = host.node.id;
      ++hosts;
      const bool alive = node_.peers.alive(id);
      if (alive && keeps) keepers_.push_back(id);
      if (alive && registered_at(id) <= node_.peers.site(host.node.site).view.covers) started_.insert(id);
      const bool is_silent = !alive && !is_starting(id) &&
                             (node_.peers.has_quorum() || std::ranges::binary_search(*silent_, id));
      if (is_silent || deposits_all_) silent.push_back(id);
    }
  }
  const auto is_relayed = [&](NodeId host) {
    return node_.lanes.relay_to(*node_.peers.find(host)) != nullptr;
  };
  if (!std::ranges::all_of(keepers_, is_relayed)) std::erase_if(keepers_, is_relayed);
  std::ranges::sort(silent);
  if (silent == *silent_) return;
  // The deposits have their turn between two storms.
  if (silent.size() > silent_->size() && node_.now() >= storm_ends_ + kAnswerDue &&
      votes_.table().size() * (silent.size() - silent_->size()) >= node_.settings.storm_clients * hosts)
    storm_ends_ = node_.now() + kAnswerDue;
  may_be_silent_.reset();
  for (const NodeId host : silent) may_be_silent_.set(hole_of(host));
  may_be_named_ |= may_be_silent_;
  silent_ = silent.empty() ? none_ : std::make_shared<const std::vector<NodeId>>(silent);
  next_shard_ = 0;
}

// The latest of our site's seatings that is known to have this forwarder in the seat.
Revision Depositor::held_at(ShardId shard) const {
  const Seating& seating = *node_.peers.membership()->sites[node_.self.site].seating;
  return std::max(seats_.config(shard).seats[node_.self.site].since, seating.revision);
}

bool Depositor::covers_live_host(const Deposit& deposit) const {
  return std::ranges::any_of(deposit.hosts, [&](const Hosts& hosts) {
    return std::ranges::any_of(*hosts, [&](NodeId host) { return node_.peers.alive(host); });
  });
}

// Resets and newcomers have deadlines, and so come first. But only while the ledger has the votes, and the
// seat's next holder could do without them too, by copying the other homes. A withdrawal never waits.
bool Depositor::may_wait(ShardId shard) const {
  return node_.now() < storm_ends_ && !leave_by_ && node_.settings.takes(Shortcut::kLateDeposits) &&
         log_.can_lend(shard, seats_.config(shard).seats[node_.self.site].since) &&
         seats_.live_voters(shard).size() > seats_.panel(shard).witnesses() + 1 &&
         std::ranges::none_of(deposits_[shard], std::bind_front(&Depositor::covers_live_host, this));
}

void Depositor::review(ShardId shard) {
  std::vector<Deposit>& deposits = deposits_[shard];
  // They are its successor's now, and no later holder will trust them.
  if (!seats_.votes(shard)) return deposits.clear();
  take_on_inherited(shard);
  has_deposits_ |= !deposits.empty();
  if (!transfers_.has_votes_for(shard, *silent_)) return;
  if (may_wait(shard)) {
    next_lap_ = std::min(next_lap_, storm_ends_);
    return;
  }
  // One of an earlier tenure counts only for the holder of this one.
  const Revision since = seats_.config(shard).seats[node_.self.site].since;
  std::erase_if(deposits, [&](const Deposit& deposit) {
    return node_.peers.retired(deposit.keeper) ||
           (deposit.held_at < since && !node_.peers.alive(deposit.keeper));
  });
  if (!silent_->empty() && !keepers_.empty() &&
      (deposits.empty() || !node_.peers.alive(deposits.back().keeper))) {
    const NodeId keeper = keepers_[shard % keepers_.size()];
    const auto known = std::ranges::find(deposits, keeper, &Deposit::keeper);
    known != deposits.end() ? std::swap(*known, deposits.back()) : deposits.push_back({.keeper = keeper});
  }
  for (Deposit& deposit : deposits) {
    has_deposits_ = true;
    stuck_ = stuck_ || (!deposits_all_ && node_.peers.health(deposit.keeper) == Health::kDead &&
                        covers_live_host(deposit));
    if (!node_.peers.alive(deposit.keeper)) continue;
    const Hosts& wanted = &deposit == &deposits.back() ? silent_ : none_;
    if (deposit.hosts.empty() || deposit.hosts.back() != wanted) {
      deposit.hosts.push_back(wanted);
      deposit.wanted_from = last_id_ + 1;
      deposit.due = {};
      deposit.unanswered = 0;
    }
    if (node_.now() >= deposit.due || deposit.held_at != held_at(shard)) send(shard, deposit);
    next_lap_ = std::min(next_lap_, deposit.due);
  }
}

// A lost page is made good by a whole new version, so the pages are only numbered, and the votes need no
// order.
void Depositor::send(ShardId shard, Deposit& deposit) {
  invariant(transfers_.has_votes_for(shard, *deposit.hosts.back()),
            "a deposit has all the votes that it claims");
  note_keepers(shard);
  Peer& keeper = *node_.peers.find(deposit.keeper);
  const std::vector<NodeId>& hosts = *deposit.hosts.back();
  deposit.held_at = held_at(shard);
  // Thousands go at once, so one with no receipt is more likely queued than lost.
  const Duration patience = patience_for(node_.peers.round_trip(keeper)) + kBeat;
  deposit.due = node_.now() + patience * (1 << std::min(deposit.unanswered++, kMostDoublings));
  msg::Deposit message{node_.clocks.ballot(),
                       seats_.epoch(shard),
                       {.id = ++last_id_, .shard = shard, .cover = {deposit.held_at, hosts}}};
  msg::Page& page = message.page;
  size_t work = 1 + hosts.size() / kHostsPerEntry;
  const auto send_page = [&] {
    message.votes = entries_.bytes();
    transport_.send(keeper, message);
    entries_.clear();
  };
  const auto is_named = [&](NodeId host) {
    return may_be_silent_[hole_of(host)] && std::ranges::binary_search(hosts, host);
  };
  const auto add = [&](const msg::Listed& listed) {
    const Writer::Mark before = entries_.mark();
    entries_.put(listed);
    ++work;
    const size_t cover_bytes = page.cover.hosts.size() * sizeof(NodeId);
    if (cover_bytes + entries_.size() + kPageOverheadBytes <= node_.settings.max_datagram) return;
    entries_.rewind(before);
    send_page();
    page.cover.hosts.clear();
    page.first = ++page.last;
    entries_.put(listed);
  };
  if (!hosts.empty()) {
    work += votes_.table().size(shard) / kScansPerEntry;
    votes_.table().select(
        shard, [&](const Vote& vote) { return is_named(vote.host); },
        [&](const auto& flow, const Vote& vote) { add(votes_.listed(shard, flow.unpack(), vote)); });
    votes_.list_tombstones(shard, is_named, add);
  }
  page.last = UINT32_MAX;
  send_page();
  allowance_.spend(node_.now(), node_.load.weigh(work));
}

// The successor knows only what may stand, and sends each deposit again.
void Depositor::serialize(Archive& archive) {
  archive(inherited_, has_granted_, last_id_);
  for (std::vector<Deposit>& deposits : deposits_) {
    deposits.resize(archive.count(deposits.size()));
    for (Deposit& deposit : deposits) {
      std::vector<NodeId> all;
      for (const Hosts& hosts : deposit.hosts) all.insert(all.end(), hosts->begin(), hosts->end());
      std::ranges::sort(all);
      archive(deposit.keeper, deposit.held_at, all);
      if (!archive.loading()) continue;
      for (const NodeId host : all) may_be_named_.set(hole_of(host));
      deposit.hosts = {std::make_shared<std::vector<NodeId>>(std::move(all))};
      next_shard_ = 0;
    }
  }
}

}  // namespace ff
