#include "fabric/cluster/roster.h"

#include "hashing/mix.h"

namespace ff {
namespace {

constexpr size_t kPieceBytes = 1024;
constexpr size_t kPiecesAtOnce = 32;

struct SiteRoster {
  std::vector<ForwarderRecord> forwarders;
  std::vector<ForwarderRecord> seated;
  std::vector<Seat> seats;
};

std::vector<uint8_t> pack(const Membership& membership, SiteId asker) {
  Archive archive;
  Roll roll = membership.site_record.roll;
  archive(roll);
  archive.count(membership.sites.size());
  for (size_t site = 0; site < membership.sites.size(); ++site) {
    const SiteMembers& members = membership.sites[site];
    SiteRoster roster{.forwarders = *members.forwarders, .seated = members.seating->forwarders};
    if (site == asker) roster.seats = members.seating->seats;
    archive(roster);
  }
  const Bytes saved = archive.saved();
  return {saved.begin(), saved.end()};
}

// Throws if it is damaged.
Membership unpack(Bytes packed, const Settings& settings) {
  Membership membership;
  Archive archive(packed);
  archive(membership.site_record.roll);
  const size_t sites = archive.count(0);
  Archive::require(sites <= kMaxSites);
  for (SiteId site = 0; site < sites; ++site) {
    SiteRoster roster;
    archive(roster);
    const auto belongs = [&](const NodeInfo& node) { return node.id != NodeId::kNone && node.site == site; };
    Archive::require(std::ranges::all_of(roster.forwarders, belongs, &ForwarderRecord::node) &&
                     std::ranges::all_of(roster.seated, belongs, &ForwarderRecord::node) &&
                     (roster.seats.empty() || roster.seats.size() == settings.shards));
    membership.sites.push_back({std::make_shared<std::vector<ForwarderRecord>>(std::move(roster.forwarders)),
                                nullptr,
                                std::make_shared<Seating>(Seating{.forwarders = std::move(roster.seated),
                                                                  .seats = std::move(roster.seats)})});
  }
  archive.expect_end();
  return membership;
}

}  // namespace

msg::Census census_of(const Membership& membership) {
  msg::Census census{membership.revision, 0};
  for (const SiteMembers& site : membership.sites) {
    for (const HostRecord& host : *site.hosts) census.digest += remix(static_cast<uint64_t>(host.node.id));
  }
  return census;
}

void RosterServer::on_request(Peer& from, const msg::GetRoster& request) {
  const auto& membership = node_.peers.membership();
  if (membership == nullptr) return;
  const std::pair wanted{membership->revision, from.info.site};
  if (std::exchange(packed_for_, wanted) != wanted) packed_ = pack(*membership, from.info.site);
  const size_t end = std::min(packed_.size(), request.offset + kPiecesAtOnce * kPieceBytes);
  for (size_t offset = request.offset; offset < end; offset += kPieceBytes) {
    const Bytes part = Bytes(packed_).subspan(offset, std::min(kPieceBytes, end - offset));
    node_.transport.send(from, msg::Roster{membership->revision, static_cast<uint32_t>(offset),
                                           offset + part.size() == packed_.size(), part, census_});
  }
}

// A source that has lost a piece goes on from there at its next beat.
void RosterFetch::on_heartbeat(Peer& host, bool has_membership) {
  NodeInfo info = host.info;
  // A relay in another site must not be given the address that works only in ours.
  if (!host.introduced && info.site == node_.self.site) info.wan_address = {};
  has_news_ |= hosts_.try_emplace(info.id, info).second;
  if (copied_ || !has_membership) return;
  if (node_.now() >= give_up_at_) {
    source_ = host.info.id;
    packed_.clear();
    give_up_at_ = node_.now() + kFailureKnownWithin;
  }
  if (host.info.id == source_) ask_for_more(host);
}

void RosterFetch::ask_for_more(Peer& host) {
  pieces_awaited_ = kPiecesAtOnce;
  node_.transport.send(host, msg::GetRoster{static_cast<uint32_t>(packed_.size())});
}

void RosterFetch::on_piece(Peer& from, const msg::Roster& piece) {
  if (from.info.id != source_) return;
  if (std::exchange(revision_, piece.revision) != piece.revision) packed_.clear();
  if (piece.offset != packed_.size()) return;
  packed_.insert(packed_.end(), piece.part.begin(), piece.part.end());
  give_up_at_ = node_.now() + kFailureKnownWithin;
  if (!piece.last) {
    if (--pieces_awaited_ == 0) ask_for_more(from);
    return;
  }
  source_ = NodeId::kNone;
  census_ = piece.census;
  try {
    copied_ = unpack(std::exchange(packed_, {}), node_.settings);
  } catch (const std::runtime_error&) {
    node_.counters.add(Counter::kDatagramMalformed);
  }
}

std::shared_ptr<const Membership> RosterFetch::take_news() {
  if (!copied_ || !has_news_ || !news_timer_.due(node_.now())) return nullptr;
  has_news_ = false;
  std::vector<std::vector<HostRecord>> hosts(kMaxSites);
  for (const auto& [id, host] : hosts_) hosts[host.site].push_back({.node = host});
  for (size_t site = 0; site < copied_->sites.size(); ++site)
    copied_->sites[site].hosts = std::make_shared<std::vector<HostRecord>>(std::move(hosts[site]));
  complete_at_ = census_of(*copied_).digest == census_.digest ? census_.at : Revision::kNone;
  return std::make_shared<Membership>(*copied_);
}

}  // namespace ff
