#include "fabric/ingress/deputy.h"

namespace ff {
namespace {

// From the first suspicion of a host to the verdict, and on until a failure just before that is noticed.
constexpr Duration kNotesLast = 1500ms;
constexpr size_t kMaxNotes = size_t{1} << 20;
constexpr size_t kTakenUpAtOnce = 1024;

}  // namespace

void brief_deputy(Node& node, const Seats& seats, Case& open_case) {
  if (open_case.briefed || !open_case.evidence) return;
  const auto doomed = std::ranges::find_if(open_case.named(), [&](const Lookup::Named& named) {
    return !named.absent && !node.peers.alive(named.route.host);
  });
  if (doomed == open_case.named().end()) return;
  open_case.briefed = true;
  const ShardId shard = open_case.key.shard;
  SiteSet own;
  own.add(node.self.site);
  node.post.send(seats.first_live_home(shard, shard, own),
                 msg::Brief{open_case.key.flow, doomed->route, open_case.evidence->ack});
}

void Deputy::on_brief(const Peer& ingress, const msg::Brief& brief) {
  if (kept_ >= kMaxNotes) return;
  ++kept_;
  notes_[ingress.info.id].push_back({brief, node_.now()});
}

Time Deputy::tick() {
  if (kept_ == 0) return Time::max();
  if (!timer_.due(node_.now())) return timer_.next();
  size_t taken_up = 0;
  for (auto& [ingress, notes] : notes_) {
    const bool failed = !node_.peers.alive(ingress);
    for (; !notes.empty(); notes.pop_front(), --kept_) {
      if (node_.now() - notes.front().at >= kNotesLast) continue;
      if (!failed || taken_up == kTakenUpAtOnce) break;
      ++taken_up;
      take_up_(notes.front().brief);
    }
  }
  std::erase_if(notes_, [](const auto& entry) { return entry.second.empty(); });
  return timer_.next();
}

}  // namespace ff
