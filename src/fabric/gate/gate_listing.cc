#include "fabric/gate/gate_listing.h"

#include "fabric/gate/home_notices.h"
#include "fabric/tables/tombstones.h"

namespace ff {
namespace {

// The sender takes every host's denial to mean that nobody has the tuple, but its list may be out of date.
bool may_miss_hosts(const Node& node, Revision theirs) {
  if (theirs == Revision::kNone) return false;
  const Membership* ours = node.peers.membership();
  return (ours != nullptr && ours->revision > theirs) ||
         node.settings.any_site([&](SiteId site) { return node.peers.site(site).view.covers > theirs; });
}

}  // namespace

Ballot GateListing::floor() const { return ballot_floor(node_.clocks); }

bool GateListing::accepts(const Key& key, Revision epoch) const {
  return table_.has_its_maps() &&
         epoch >= std::max(table_.minimum(key.shard), table_.minimum(node_.hasher.second_shard(key)));
}

bool GateListing::is_too_old(const msg::Admit& admit, const Key& key) const {
  return admit.ballot <= floor() || yields_.rejects(key.flow, admit.ballot) || !accepts(key, admit.epoch) ||
         !node_.hasher.mapping().admits_round_of(admit.step);
}

bool GateListing::may_deny_it(const Key& key, const msg::Query& query) const {
  if (query.asker != msg::Asker::kEpochCheck) return !may_miss_hosts(node_, query.relies_on);
  return table_.header().minimums_read && accepts(key, query.relies_on) &&
         node_.hasher.mapping().confirms_lookup_of(query.step);
}

void GateListing::on_query(Peer& from, const msg::Query& query) {
  const Key key = node_.hasher.key(query.flow);
  const bool may_deny = may_deny_it(key, query);
  Hold* hold = lent_.refreshed(table_.find(key));
  if (hold != nullptr && query.asker == msg::Asker::kFormerHome) {
    if (!table_.has_its_maps() || !node_.hasher.is_stray(query.flow, static_cast<ShardId>(query.id))) return;
  } else if (hold != nullptr) {
    if (hold->disowns(query.numbers)) {
      if (may_deny) node_.transport.send(from, msg::Absent{query.id, query.flow, Ballot::kNone, query.asker});
      return;
    }
    const bool is_blocked_udp = !query.flow.is_tcp() && node_.rules.blocks(query.flow);
    if (query.asker != msg::Asker::kHome && !is_blocked_udp) hold->on_lookup(to_seconds(node_.now()));
    node_.transport.send(from, msg::Mine{query.id, query.flow, hold->id, query.asker, hold->isns(),
                                         hold->is_quiet_udp() || hold->is_sealed()});
    if (hold->is_sealed())  // No release will follow.
      node_.transport.send(
          from, msg::Finished{query.flow, node_.self.id, hold->isn, false, seal_of(*hold, node_.clocks)});
    return;
  }
  if (may_deny && bars_.heed(from, query.flow, query.bar_ms)) {
    // Until the gate opens, the votes for our id may be another host's.
    const Ballot releases =
        table_.header().minimums_read && kept_votes_.may_free(query.flow) ? floor() : Ballot::kNone;
    node_.transport.send(from, msg::Absent{query.id, query.flow, releases, query.asker});
  }
}

Ballot GateListing::yield(const Key& key) {
  const bool is_free =
      kept_votes_.may_free(key.flow) && table_.header().minimums_read && table_.find(key) == nullptr;
  return is_free ? yields_.add(key.flow) : Ballot::kNone;
}

void GateListing::on_yield(Peer& from, const msg::Yield& request) {
  if (const Ballot raised = yield(node_.hasher.key(request.flow)); raised != Ballot::kNone)
    node_.transport.send(from, msg::Yielded{request.id, request.flow, raised});
}

// Rule 9.
void GateListing::on_copy(Peer& from, const msg::Copy& copy) {
  if (copy.shard >= node_.settings.shards || !table_.header().minimums_read || !table_.has_its_maps()) return;
  Revision& minimum = table_.minimum(copy.shard);
  minimum = std::max(minimum, copy.epoch);
  if (table_.has_any(copy.shard) || deposits_.has(from.info.site, copy.shard))
    return pages_.request(from, copy);
  // Most of a small host's shards are empty, and cost less to answer than to queue.
  if (copy.epoch != Revision::kNone && copy.epoch >= minimum)
    node_.transport.send(
        from,
        msg::Page{copy.id, copy.shard, copy.first, copy.last, {}, {.doubted_s = kept_votes_.seconds_left()}});
}

bool GateListing::list(SiteId asker, const msg::Copy& copy, msg::Page& whole) {
  std::vector<msg::Listed>& entries = whole.entries;
  const bool hint = copy.epoch == Revision::kNone;
  if (!hint && copy.epoch < table_.minimum(copy.shard)) return false;
  if (std::optional<msg::Page> deposit = hint ? std::nullopt : deposits_.read(asker, copy.shard)) {
    entries = std::move(deposit->entries);
    whole.cover = deposit->cover;
  }
  whole.cover.doubted_s = kept_votes_.seconds_left();
  const Seconds now = to_seconds(node_.now());
  table_.scan(copy.shard, [&](Hold& hold) {
    msg::Listed listed = describe(hold);
    if (hint && listed.lasts_s != 0) return;
    // A startup forwarder tunnels by these routes. It asks again and again, and must keep no ended hold
    // alive.
    if (hint)
      hold.ended(now + kAfterLastPacket + Seconds{1}) ? void(listed.route.hold = HoldId::kNone)
                                                      : hold.on_lookup(now);
    entries.push_back(std::move(listed));
  });
  return !hint || !entries.empty();
}

msg::Listed GateListing::describe(Hold& hold) const {
  if (hold.is_sealed()) {  // It ends too soon to give a route.
    // The home may also get a whole vote for it, which needs a release.
    hold.on_lookup(to_seconds(node_.now()) + Seconds{1});
    return Print::of(node_.hasher.key(hold.flow))
        .listed(node_.self.id, hold.isn, seal_of(hold, node_.clocks).lasts_s);
  }
  const Ballot above_every_release = std::max(floor(), yields_.highest()) + 1ms;
  const uint32_t isn = hold.latest_isn();
  const Isns isns = hold.isns();
  return {hold.flow,
          {node_.self.id, hold.id},
          above_every_release,
          true,
          isn,
          isns.known && isns.client == isn,
          isns.server,
          (hold.finished() && hold.isn == isn) || hold.is_quiet_udp(),
          hold.flow.is_tcp() && !hold.one_isn};
}

Time GateListing::tick() {
  bars_.tick();
  yields_.drop_up_to(floor());
  return pages_.run(std::bind_front(&GateListing::list, this));
}

}  // namespace ff
