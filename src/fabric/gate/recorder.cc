#include "fabric/gate/recorder.h"

#include "fabric/peers/epochs.h"

namespace ff {
namespace {

constexpr size_t kPagesUnderWay = 64;

}  // namespace

void Recorder::on_get_step(Peer& steward) {
  const ShardMapping& mapping = node_.hasher.mapping();
  if (!mapping.lacks_next() && (mapping.stage() != MapStage::kRecording || is_done()))
    transport_.send(steward, msg::Ready{mapping.step});
}

// Like an Admit, a page counts only at an epoch that no rebuild has passed.
void Recorder::on_recorded(const Peer& home, const msg::Recorded& recorded) {
  const auto found = pages_.find(recorded.id);
  if (found == pages_.end()) return;
  Page& page = found->second;
  page.answered.add(home.info.site);
  if (page.panel.has_majority_in(page.answered) && page.record.epoch >= table_.minimum(page.record.shard))
    pages_.erase(found);
}

void Recorder::list(ShardId shard) {
  Page page{{.shard = shard}};
  Writer measure;
  size_t holds = 0;
  table_.scan(shard, [&](Hold& hold) {
    ++holds;
    if (node_.hasher.key(hold.flow).shard == shard) return;
    const msg::Listed listed = listing_.describe(hold);
    measure.put(listed);
    if (measure.size() + kPageOverheadBytes > node_.settings.max_datagram) {
      send(std::exchange(page, {{.shard = shard}}));
      measure.clear();
      measure.put(listed);
    }
    page.record.entries.push_back(listed);
  });
  if (!page.record.entries.empty()) send(std::move(page));
  pace_.spend(node_.now(), 1 + holds);
}

// The homes outside the panel are sent it once, for their hints.
void Recorder::send(Page page) {
  const auto seats = seats_of(*node_.peers.membership(), page.record.shard);
  const bool is_new = page.record.id == 0 || page.record.epoch != epoch_of(seats);
  if (is_new)
    page = {{++last_id_, page.record.shard, epoch_of(seats), std::move(page.record.entries)},
            panel_of(seats)};
  page.due = node_.now() + patience_for(node_.peers.longest_round_trip()) + kBeat;
  for (size_t site = 0; site < seats.size(); ++site) {
    if (is_new || (seats[site].votes() && !page.answered.has(static_cast<SiteId>(site))))
      transport_.send(seats[site].holder, page.record);
  }
  const uint64_t id = page.record.id;
  pages_[id] = std::move(page);
}

Time Recorder::tick() {
  const ShardMapping& mapping = node_.hasher.mapping();
  // A table that is in doubt may lack flows, of which only their old votes know.
  if (mapping.stage() != MapStage::kRecording || is_done() || node_.peers.membership() == nullptr ||
      !table_.header().minimums_read || !table_.has_its_maps() || !kept_votes_.lacks_none())
    return Time::max();
  if (std::exchange(step_, mapping.step) != mapping.step) {
    shards_left_ = node_.settings.shards;
    pages_.clear();
  }
  if (resends_.due(node_.now())) {
    for (auto& [id, page] : std::exchange(pages_, {}))
      node_.now() >= page.due ? send(std::move(page)) : void(pages_[id] = std::move(page));
  }
  // Each host begins at another shard, so that the homes share the work.
  const uint64_t first = remix(static_cast<uint32_t>(node_.self.id));
  while (shards_left_ > 0 && pages_.size() < kPagesUnderWay) {
    if (!pace_.open(node_.now())) return pace_.opens_at() + 1ms;
    list(static_cast<ShardId>((first + --shards_left_) % node_.settings.shards));
  }
  return resends_.next();
}

}  // namespace ff
