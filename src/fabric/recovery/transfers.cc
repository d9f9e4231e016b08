#include "fabric/recovery/transfers.h"

#include "fabric/base/invariant.h"
#include "fabric/peers/epochs.h"

namespace ff {
namespace {

constexpr Duration kSlack = 80ms;
constexpr Duration kListsTake = 1s;  // Unless a host has a large table, which it must list for every site.
constexpr size_t kMaxListsAwaited = 32768;

}  // namespace

void Transfers::Source::receive(const msg::Page& page) {
  missing.receive(page.first, page.last);
  slow = false;
}

Transfers::Transfers(const Knowledge& node, Transport& transport, Counters& counters, Seats& seats,
                     Votes& votes, VoteLog& vote_log)
    : node_(node),
      transport_(transport),
      counters_(counters),
      seats_(seats),
      votes_(votes),
      vote_log_(vote_log),
      sole_witness_(node, seats),
      former_holders_(node.settings.shards),
      standings_(node.settings.shards),
      transfers_(node.settings.shards) {}

void Transfers::on_seats_changed(ShardId shard, Seat own_seat_before) {
  if (seats_.config(shard).seats[node_.self.site] != own_seat_before)
    on_own_seat_changed(shard, own_seat_before);
  if (!seats_.votes(shard)) {
    end(shard);
  } else if (!caught_up(shard) || in_progress(shard) || sole_witness_.must_grow_whole(shard)) {
    begin(shard);  // Its sources must all be of one configuration.
  }
}

void Transfers::on_own_seat_changed(ShardId shard, Seat before) {
  // It has succeeded itself.
  if (caught_up(shard) && seats_.mine(shard) && seats_.follows(shard, node_.self.site, before.since))
    return vote_log_.on_new_tenure(shard);
  if (caught_up(shard)) {
    sole_witness_.on_unseated(shard, before.since);
    unseated_.push_back(shard);
  } else if (!sole_witness_.has_votes_of(shard, before) || before.holder != NodeId::kNone) {
    if (!seats_.mine(shard) || sole_witness_.keeps_votes(shard)) votes_.clear(shard);
    sole_witness_.forget(shard);
  }
  if (before.holder != NodeId::kNone) former_holders_[shard] = before.holder;
  vote_log_.on_unseated(shard);
  set_standing(shard, /*complete=*/false);
}

void Transfers::set_standing(ShardId shard, bool complete) {
  const Standing lacking = seats_.votes(shard) ? Standing::kBehind : Standing::kNoVote;
  invariant(!complete || seats_.votes(shard), "only a voter catches up");
  standings_[shard] = complete ? Standing::kCaughtUp : lacking;
  ++changes_;
}

// A former holder's votes are needed until the site's homes have caught up.
void Transfers::drop_unseated_votes() {
  std::erase_if(unseated_, [&](ShardId shard) {
    if (!sole_witness_.keeps_votes(shard)) return true;
    const Seat& seat = seats_.config(shard).seats[node_.self.site];
    if (!has_caught_up(node_.peers, node_.self.site, seat)) return false;
    sole_witness_.stop_keeping(shard);
    if (!seats_.mine(shard)) votes_.clear(shard);
    return true;
  });
}

void Transfers::on_membership() {
  for (const ShardId shard : unseated_) sole_witness_.note_empty_seat(shard);
}

void Transfers::refresh_all(std::optional<Ballot> since) {
  for (uint32_t index = 0; index < node_.settings.shards; ++index) {
    const auto shard = static_cast<ShardId>(index);
    if (!caught_up(shard)) continue;
    // No value is less than any, so a whole copy that is under way stays whole.
    const std::optional<Ballot> missed =
        in_progress(shard) ? std::min(since, recent_since(transfers_[shard]->id)) : since;
    begin(shard, sole_witness_.must_grow_whole(shard) ? std::nullopt : missed);
  }
}

void Transfers::resume(ShardId shard) {
  vote_log_.on_caught_up(shard);
  set_standing(shard, /*complete=*/true);
  begin(shard);  // It has missed routes, as in a pause.
}

void Transfers::begin(ShardId shard, std::optional<Ballot> since) {
  invariant(!since || caught_up(shard), "no home catches up by a part of the votes");
  end(shard);
  const uint64_t id = since ? id_of_recent_copy(*since, static_cast<uint16_t>(++last_id_)) : ++last_id_;
  transfers_[shard] = std::make_unique<Transfer>(Transfer{.id = id, .sole_id = ++last_id_});
  ++under_way_;
}

size_t Transfers::entries_of(ShardId shard) const {
  return votes_.table().size(shard) + votes_.tombstones(shard).size();
}

// One whose sources do not answer must not hold up the others for good.
size_t Transfers::entries_awaited() const {
  size_t entries = 0;
  for (const std::unique_ptr<Transfer>& transfer : transfers_) {
    if (transfer && transfer->asked_at > node_.now() - kAnswerDue) entries += transfer->entries;
  }
  return entries;
}

// The other homes may be too few for a round, or be about to change.
bool Transfers::is_urgent(ShardId shard) const {
  if (caught_up(shard)) return false;
  if (node_.now() < seats_move_until_) return true;
  const auto votes_meanwhile = [&](SiteId site) {
    const Seat seat = seats_.config(shard).seats[site];
    return site != node_.self.site &&
           (node_.peers.has_view() ? has_caught_up(node_.peers, site, seat) : seats_.alive(shard, site));
  };
  return seats_.panel(shard).voters.count(votes_meanwhile) < seats_.panel(shard).majority();
}

bool Transfers::take_turn(ShardId shard, Transfer& transfer) {
  if (!is_urgent(shard)) {
    const size_t entries =
        copies_needed(shard) * (caught_up(shard) ? entries_of(shard) : pace_.usual_shard());
    if (!pace_.take_turn(entries)) return false;
    transfer.entries = entries;
  }
  transfer.asked_at = node_.now();
  if (!copies_only_recent(shard))
    votes_.table().scan(shard, [](const auto&, Vote& vote) { vote.copies = 0; });
  return true;
}

void Transfers::end(ShardId shard) {
  if (!in_progress(shard)) return;
  invariant(lists_awaited_ >= transfers_[shard]->lists_awaited, "every awaited list is counted");
  lists_awaited_ -= transfers_[shard]->lists_awaited;
  transfers_[shard].reset();
  --under_way_;
}

void Transfers::on_page(Peer& from, const msg::Page& page) {
  if (!in_progress(page.shard)) return;
  last_page_at_[from.info.id] = node_.now();
  Transfer& transfer = *transfers_[page.shard];
  const SiteId site = from.info.site;
  if (page.id == transfer.sole_id) {
    transfer.sole_witnesses[site].receive(page);
  } else if (page.id == transfer.line_id && page.id != 0) {
    transfer.lender.receive(page);
  } else if (page.id != transfer.id) {
    return;
  } else if (from.info.id == seats_.holder(page.shard, site)) {
    if (!copies_only_recent(page.shard)) count_copies(page, transfer.homes[site]);
    transfer.homes[site].receive(page);
    transfer.adopters.add(site);
    transfer.behind.remove(site);
  } else if (transfer.hosts) {
    on_list(transfer, from.info.id, page);
    if (!transfer.hosts->empty()) return;
  }
  finish_if_done(page.shard, transfer);
}

void Transfers::count_copies(const msg::Page& page, const Source& source) {
  for (const msg::Listed& listed : page.entries) {
    const Key key = node_.hasher.key(listed.flow, page.shard);
    Vote* vote = source.missing.has(key.position()) ? votes_.find(key, listed.route.host) : nullptr;
    if (vote != nullptr) ++vote->copies;
  }
}

void Transfers::on_list(Transfer& transfer, NodeId host, const msg::Page& page) {
  const auto awaited = transfer.hosts->find(host);
  if (awaited == transfer.hosts->end()) return;
  Source& source = awaited->second;
  // An agent that restarts between two pages loses its deposit, so each page must show that it had it.
  const bool is_own = page.cover.held_at >= seats_.config(page.shard).seats[node_.self.site].since;
  source.has_deposit &= is_own || seats_.follows(page.shard, node_.self.site, page.cover.held_at);
  source.has_deposit &=
      page.cover.held_at >= node_.peers.membership()->sites[node_.self.site].seating->struck_at;
  if (page.first == 0) source.covered = page.cover.hosts;
  source.doubted_s = std::max(source.doubted_s, page.cover.doubted_s);
  source.receive(page);
  if (!source.copied()) return;
  if (source.has_deposit && !source.covered.empty()) {
    transfer.covered.insert(source.covered.begin(), source.covered.end());
    ++changes_;
    transfer.due = {};
  }
  if (source.doubted_s > 0 && vote_log_.can_recall(page.shard)) {
    transfer.due = {};
    return;
  }
  rely_on_list(transfer, source);
  transfer.hosts->erase(awaited);
  if (transfer.lists_awaited == 0) return;
  --transfer.lists_awaited;
  --lists_awaited_;
}

// By then a flow that the list lacks has ended.
void Transfers::rely_on_list(Transfer& transfer, const Source& list) const {
  const auto has_udp = [](const Service& service) {
    return std::ranges::count(service.protocols, Protocol::kUdp) > 0;
  };
  if (list.doubted_s == 0 || std::ranges::none_of(node_.settings.services, has_udp)) return;
  transfer.doubted_until =
      std::max(transfer.doubted_until, node_.clocks.awake() + 1s * list.doubted_s + kLinger + kMargin);
  transfer.due = {};
}

void Transfers::on_behind(Peer& from, const msg::Behind& behind) {
  if (!in_progress(behind.shard)) return;
  Transfer& transfer = *transfers_[behind.shard];
  if (behind.id == transfer.line_id && behind.id != 0) {
    ++transfer.lines_passed;
    transfer.line_id = 0;
    transfer.lender = {};
    transfer.due = {};
  }
  if (behind.id != transfer.id) return;
  if (!transfer.behind.has(from.info.site)) transfer.due = {};
  transfer.adopters.add(from.info.site);
  transfer.behind.add(from.info.site);
  finish_if_done(behind.shard, transfer);
}

// A source with an older epoch has dropped our request, and has just been sent the new one. Its pages of
// other shards would hide that loss for as long as they come.
void Transfers::on_config(const Peer& from, const msg::Config& config) {
  if (!in_progress(config.shard) || config.seats.empty() ||
      epoch_of(config.seats) >= seats_.epoch(config.shard) ||
      from.info.id != seats_.holder(config.shard, from.info.site))
    return;
  transfers_[config.shard]->homes[from.info.site].asked_at.reset();
  transfers_[config.shard]->due = {};
}

Time Transfers::tick() {
  if (under_way_ == 0 && unseated_.empty()) {
    last_page_at_.clear();
    absences_.clear();
    has_voted_early_ = false;
    return Time::max();
  }
  if (node_.now() < rest_until_) return rest_until_;
  if (!timer_.due(node_.now())) return timer_.next();
  drop_unseated_votes();
  const auto sites = node_.peers.sites_nearest_first();
  const auto others = std::span(sites).subspan(1);

  const bool news = std::exchange(changes_seen_, node_.peers.changes()) != node_.peers.changes();
  if (news) absences_.end_interrupted();
  if (absences_timer_.due(node_.now())) absences_.watch(awaited_hosts());
  pace_.set_awaited(entries_awaited());
  for (uint32_t index = 0; index < transfers_.size(); ++index) {
    const auto shard = static_cast<ShardId>(index);
    Transfer* transfer = transfers_[shard].get();
    if (transfer == nullptr || (!news && node_.now() < transfer->due)) continue;
    if (!transfer->asked_at && !take_turn(shard, *transfer)) continue;
    pursue(shard, *transfer, others);
    finish_if_done(shard, *transfer);
  }
  return timer_.next();
}

void Transfers::pursue(ShardId shard, Transfer& transfer, std::span<const SiteId> nearest_first) {
  transfer.due = node_.now() + kSlack;
  const bool seats_move = node_.now() < seats_move_until_;
  if (seats_move && node_.peers.has_view()) note_unsettled(shard, transfer);
  ask_homes(shard, transfer, nearest_first);
  if (caught_up(shard)) return;
  if (!can_catch_up(shard, transfer, Health::kAlive)) {
    if (node_.settings.takes(Shortcut::kSoleWitnesses)) ask_sole_witnesses(shard, transfer);
    ask_lender(shard, transfer);
  }
  if (!transfer.hosts && !can_catch_up(shard, transfer, Health::kSuspect)) {
    if (seats_move && !all_seats_filled(shard, transfer)) return;
    if (lists_awaited_ < kMaxListsAwaited) begin_rebuild(shard, transfer);
    if (!transfer.hosts) transfer.due = {};
  }
  if (!transfer.hosts) return;
  recall_hosts(shard, transfer);
  lists_awaited_ -= transfer.lists_awaited;
  transfer.lists_awaited = ask_hosts(shard, transfer);
  lists_awaited_ += transfer.lists_awaited;
  if (node_.settings.takes(Shortcut::kEarlyVotes)) vote_early_if_safe(shard, transfer);
}

// Their own word that they are behind would take a round trip, and the next homes' another.
void Transfers::note_unsettled(ShardId shard, Transfer& transfer) const {
  for (SiteId site = 0; site < node_.settings.sites; ++site) {
    const bool settled = node_.peers.site(site).view.settled >= seats_.config(shard).seats[site].since;
    if (site != node_.self.site && !settled && !transfer.adopters.has(site)) transfer.behind.add(site);
  }
}

// By processes that are running, so that no new holder is to be expected. None is in a site whose hosts are
// silent too.
bool Transfers::all_seats_filled(ShardId shard, const Transfer& transfer) const {
  const auto is_final = [&](SiteId site) {
    const auto lives = [&](const HostRecord& host) { return node_.peers.alive(host.node.id); };
    return seats_.alive(shard, site) ||
           (!node_.peers.site_alive(site) &&
            std::ranges::none_of(*node_.peers.membership()->sites[site].hosts, lives));
  };
  const SiteSet voters = seats_.panel(shard).voters;
  return transfer.adopters.size() + 1 == voters.size() ||
         (node_.peers.has_view() && voters.where(is_final) == voters);
}

size_t Transfers::copies_needed(ShardId shard) const {
  if (!caught_up(shard)) return seats_.panel(shard).witnesses();
  if (sole_witness_.must_grow_whole(shard)) return seats_.panel(shard).witnesses() - 1;
  return seats_.panel(shard).voters.size() > 1 ? 1 : 0;
}

// Asks as few homes as will do, and one more for each that is behind or slow.
void Transfers::ask_homes(ShardId shard, Transfer& transfer, std::span<const SiteId> nearest_first) {
  size_t needed = transfer.asks_all ? node_.settings.sites : copies_needed(shard);
  for (const SiteId site : nearest_first) {
    if (needed == 0) break;
    if (!seats_.panel(shard).voters.has(site)) continue;
    Source& source = transfer.homes[site];
    if (source.copied()) {
      --needed;
    } else if (seats_.alive(shard, site)) {
      ask<msg::Copy>(shard, transfer.id, seats_.holder(shard, site), source);
      if (!source.slow && !transfer.behind.has(site)) --needed;
    }
  }
}

// Only they can tell whether they are, and the others do not answer.
void Transfers::ask_sole_witnesses(ShardId shard, Transfer& transfer) {
  for (SiteId site = 0; site < node_.settings.sites; ++site) {
    if (!seats_.panel(shard).voters.has(site)) continue;
    const Peer* peer =
        node_.peers.find(site == node_.self.site ? former_holders_[shard] : seats_.holder(shard, site));
    if (peer != nullptr && node_.peers.alive(*peer) && !transfer.behind.has(site))
      ask<msg::SoleCopy>(shard, transfer.sole_id, peer->info.id, transfer.sole_witnesses[site]);
  }
}

// A line is known by its place among the earlier ones, which a tenure may lose, but which never change in it.
void Transfers::ask_lender(ShardId shard, Transfer& transfer) {
  // A rebuild brings the routes that our own ledger has missed, but must wait for a suspect home's verdict.
  const auto is_suspect = [&](SiteId site) { return seats_.health(shard, site) == Health::kSuspect; };
  if (vote_log_.can_recall(shard) && seats_.panel(shard).voters.count(is_suspect) == 0) return;
  if (!vote_log_.can_recall(shard) && !node_.settings.takes(Shortcut::kLentLedgers)) return;
  const std::span<const Line> lines = vote_log_.lines_to_ask(shard);
  if (transfer.lines_passed >= lines.size()) return;
  const Line& line = lines[transfer.lines_passed];
  const NodeId keeper = vote_log_.keeper_of(line);
  if (keeper == NodeId::kNone) return;
  if (transfer.line_id == 0) transfer.line_id = kOfALedger | ++last_id_;
  ask<msg::SoleCopy>(shard, transfer.line_id, keeper, transfer.lender, line.since);
}

// A source works through a queue, so silence about one shard means loss only once all its pages have stopped.
template <typename Request, typename... Fields>
void Transfers::ask(ShardId shard, uint64_t id, NodeId from, Source& source, Fields... more) {
  if (source.asked_at) {
    const Peer* peer = node_.peers.find(from);
    const Duration round_trip = peer != nullptr ? node_.peers.round_trip(*peer) : Duration{};
    const auto last_page = last_page_at_.find(from);
    const Time since =
        std::max(*source.asked_at, last_page != last_page_at_.end() ? last_page->second : Time{});
    // Its pages may also be in our own inbox.
    if (node_.now() - since < round_trip + (node_.load.inbox_behind() ? kAnswerDue : kSlack)) return;
    source.slow = true;
  }
  source.asked_at = node_.now();
  for (const auto& [first, last] : source.missing.ranges()) {
    transport_.send(from, Request{msg::Copy{id, shard, seats_.epoch(shard), first, last}, more...});
  }
}

// From homes whose health is `worst` or better.
bool Transfers::can_catch_up(ShardId shard, const Transfer& transfer, Health worst) const {
  const size_t hopeful = seats_.panel(shard).voters.count([&](SiteId site) {
    if (site == node_.self.site) return false;
    const bool may_serve = !transfer.behind.has(site) && seats_.health(shard, site) <= worst;
    return may_serve || transfer.homes.has_copied(site);
  });
  return hopeful >= seats_.panel(shard).witnesses();
}

// A host that registered after the epoch took it as its minimum from the start, so it need not be asked.
// A retired one cannot answer, so the rebuild needs a deposit or the ledger, or else has to wait it out.
void Transfers::begin_rebuild(ShardId shard, Transfer& transfer) {
  const Membership& membership = *node_.peers.membership();
  const Revision epoch = seats_.epoch(shard);
  if (membership.revision < epoch) return;
  transfer.hosts.emplace();
  transfer.lists_due = node_.now() + kListsTake;
  const auto await = [&](NodeId host) {
    if (registered_at(host) <= epoch) transfer.hosts->try_emplace(host);
  };
  for (const SiteMembers& site : membership.sites) {
    for (const HostRecord& host : *site.hosts) await(host.node.id);
  }
  for (const Retirement& retirement : membership.retired) await(retirement.host);
}

// A host's own list is the better one, since it has the routes that this seat has missed.
void Transfers::recall_hosts(ShardId shard, Transfer& transfer) {
  if (!vote_log_.can_recall(shard)) return;
  absl::flat_hash_set<NodeId> late;
  for (const auto& [host, source] : *transfer.hosts) {
    const bool is_late =
        source.copied() || node_.now() >= transfer.lists_due || node_.peers.health(host) == Health::kDead;
    const bool is_spoken_for = transfer.covered.contains(host) && !node_.peers.alive(host);
    if (is_late && !is_spoken_for && !node_.peers.forgotten(host)) late.insert(host);
  }
  if (late.empty()) return;
  if (!vote_log_.recall(shard, late)) {
    transfer.due = {};
    return;
  }
  for (const NodeId host : late) {
    transfer.hosts->erase(host);
    transfer.recalled_the_living |= node_.peers.alive(host);
  }
  transfer.covered.merge(late);
  ++changes_;
}

size_t Transfers::ask_hosts(ShardId shard, Transfer& transfer) {
  absl::erase_if(*transfer.hosts, [&](const auto& entry) {
    const NodeId host = entry.first;
    const bool has_lost_ledger = entry.second.copied() && !vote_log_.can_recall(shard);
    if (has_lost_ledger) rely_on_list(transfer, entry.second);
    return node_.peers.forgotten(host) || (transfer.covered.contains(host) && !node_.peers.alive(host)) ||
           has_lost_ledger;
  });
  size_t asked = 0;
  for (auto& [host, source] : *transfer.hosts) {
    if (!node_.peers.alive(host)) continue;
    ask<msg::Copy>(shard, transfer.id, host, source);
    ++asked;
  }
  return asked;
}

// That sets the ledger aside, so it must have been read.
void Transfers::vote_early_if_safe(ShardId shard, Transfer& transfer) {
  const auto has_lapsed = [&](const auto& awaited) { return node_.peers.lapsed(awaited.first); };
  const auto is_over = [&](const auto& awaited) {
    return has_lapsed(awaited) || absences_.syns_are_over(awaited.first);
  };
  if ((transfer.hosts->empty() && !is_doubted(transfer)) || vote_log_.can_recall(shard) ||
      !std::ranges::all_of(*transfer.hosts, is_over) || !adopted(shard, transfer))
    return;
  if (transfer.votes_on == Early::kNothing) vote_log_.on_voting_early(shard);
  transfer.votes_on = !is_doubted(transfer) && std::ranges::all_of(*transfer.hosts, has_lapsed)
                          ? Early::kAllButUntimedFlows
                          : Early::kTcp;
  has_voted_early_ = true;
}

bool Transfers::may_vote_early(ShardId shard, const Flow& flow) const {
  const Early early = in_progress(shard) ? transfers_[shard]->votes_on : Early::kNothing;
  if (flow.is_tcp()) return early != Early::kNothing;
  return early == Early::kAllButUntimedFlows && udp_timeout_of(node_.settings.services, flow);
}

// The other seats must have left the older configurations, or a quorum of those could still answer lookups.
bool Transfers::adopted(ShardId shard, const Transfer& transfer) const {
  for (SiteId site = 0; site < node_.settings.sites; ++site) {
    const bool accounted_for =
        site == node_.self.site || transfer.adopters.has(site) || seats_.health(shard, site) == Health::kDead;
    if (!accounted_for && seats_.panel(shard).voters.has(site)) return false;
  }
  return transfer.adopters.size() + 1 >= seats_.panel(shard).majority();
}

bool Transfers::has_votes_for(ShardId shard, std::span<const NodeId> hosts) const {
  if (caught_up(shard) || !in_progress(shard)) return caught_up(shard);
  return std::ranges::all_of(hosts, [&](NodeId host) { return transfers_[shard]->covered.contains(host); });
}

bool Transfers::holds_up_strike() const {
  if (std::ranges::none_of(node_.peers.membership()->panels->distinct, &Panel::has_empty_seats)) return false;
  for (uint32_t index = 0; index < node_.settings.shards; ++index) {
    const auto shard = static_cast<ShardId>(index);
    if (seats_.votes(shard) && sole_witness_.holds_up_strike(shard)) return true;
  }
  return false;
}

absl::btree_set<NodeId> Transfers::awaited_hosts() const {
  absl::btree_set<NodeId> hosts;
  for (const std::unique_ptr<Transfer>& transfer : transfers_) {
    if (!transfer || !transfer->hosts) continue;
    for (const auto& [host, source] : *transfer->hosts) {
      if (!node_.peers.alive(host) && !transfer->covered.contains(host)) hosts.insert(host);
    }
  }
  return hosts;
}

bool Transfers::awaits_homes(ShardId shard) const {
  return in_progress(shard) && !caught_up(shard) && !transfers_[shard]->hosts;
}

bool Transfers::knows_the_living(ShardId shard) const {
  const Transfer* transfer = transfers_[shard].get();
  if (transfer == nullptr || !transfer->hosts || !adopted(shard, *transfer)) return false;
  return std::ranges::all_of(*transfer->hosts, [&](const auto& awaited) {
    return node_.peers.health(awaited.first) == Health::kDead;
  });
}

std::optional<Counter> Transfers::outcome(ShardId shard, const Transfer& transfer, size_t copied) const {
  if (copied >= copies_needed(shard))
    return caught_up(shard) ? Counter::kTransferRefresh : Counter::kTransferCatchUp;
  if (transfer.sole_witnesses.copied() > 0 || transfer.lender.copied()) return Counter::kTransferCatchUp;
  if (transfer.hosts && transfer.hosts->empty() && !is_doubted(transfer) && adopted(shard, transfer))
    return Counter::kTransferRebuild;
  return std::nullopt;
}

// A vote for a dead host may be stale, and nobody can release it. Each new home that kept it would bring
// it nearer to blocking its tuple, so the other homes are heard as well if they could prove it stale.
bool Transfers::awaits_more_copies(ShardId shard, Transfer& transfer, size_t copied) {
  const size_t more = seats_.panel(shard).voters.count([&](SiteId site) {
    const Source& source = transfer.homes[site];
    return site != node_.self.site && !source.copied() && !source.slow && !transfer.behind.has(site) &&
           seats_.alive(shard, site);
  });
  if (more == 0 || transfer.asks_all) return more > 0;
  const size_t witnesses = seats_.panel(shard).witnesses();
  votes_.table().select(
      shard,
      [&](const Vote& vote) {
        return vote.copies > 0 && vote.copies < copied && vote.copies + witnesses <= copied + more;
      },
      [&](const auto&, const Vote& vote) { transfer.asks_all |= may_be_dead(vote.host); });
  if (transfer.asks_all) transfer.due = {};
  return transfer.asks_all;
}

// Some home has missed the release of a vote that a source lacks, unless the vote is young. A live host can
// tell. For a silent one, a new home needs no vote that the witnesses lack, since no round has won with it.
// But a round may yet win with a vote that this home has cast itself.
void Transfers::dispute_missing_votes(ShardId shard, size_t copied) {
  votes_.sweep(shard, [&](const auto&, Vote& vote) {
    if (vote.copies >= copied) return true;
    vote.disputed = true;
    return caught_up(shard) || has_voted_early_ || vote.copies + seats_.panel(shard).witnesses() > copied ||
           !may_be_dead(vote.host);
  });
}

void Transfers::finish_if_done(ShardId shard, Transfer& transfer) {
  const size_t copied = transfer.homes.copied();
  const std::optional<Counter> how = outcome(shard, transfer, copied);
  if (!how) return;
  if (!caught_up(shard) && copied >= copies_needed(shard) && awaits_more_copies(shard, transfer, copied))
    return;
  counters_.add(*how);
  if (copies_only_recent(shard)) return sole_witness_.must_grow_whole(shard) ? begin(shard) : end(shard);
  dispute_missing_votes(shard, copied);
  pace_.note_copied(entries_of(shard));
  if (!caught_up(shard)) rebuilt_.push_back(shard);
  if (!caught_up(shard)) vote_log_.on_caught_up(shard);
  set_standing(shard, /*complete=*/true);
  if (copied + 1 >= seats_.panel(shard).witnesses()) sole_witness_.on_whole(shard);
  // A former holder may have slept through many routes, and so may the ledger's writer.
  const bool lacks_routes = (copied == 0 && how == Counter::kTransferCatchUp) || transfer.recalled_the_living;
  lacks_routes || sole_witness_.must_grow_whole(shard) ? begin(shard) : end(shard);
}

void Transfers::serialize(Archive& archive) {
  archive(last_id_, sole_witness_, unseated_, former_holders_, absences_, has_voted_early_);
  for (uint32_t index = 0; index < node_.settings.shards; ++index) {
    const auto shard = static_cast<ShardId>(index);
    bool complete = caught_up(shard);
    bool under_way = in_progress(shard);
    Early votes_on = under_way ? transfers_[shard]->votes_on : Early::kNothing;
    archive(complete, under_way, votes_on);
    if (!archive.loading()) continue;
    set_standing(shard, complete);
    end(shard);
    if (under_way) {
      begin(shard);
      transfers_[shard]->votes_on = votes_on;  // It has the same votes, in the same configuration.
    }
    if (!seats_.mine(shard) && !sole_witness_.keeps_votes(shard)) votes_.clear(shard);
  }
}

}  // namespace ff
