#include "fabric/admission/backstop.h"

namespace ff {
namespace {

constexpr size_t kMaxAnswers = 524288;

}  // namespace

void Backstop::on_owed(const Peer& ingress, const msg::Owed& owed) {
  OwedAnswer* answer = answers_.find(owed.flow);
  if (owed.settled) {
    if (answer != nullptr && answer->isn == owed.isn) answers_.erase(*answer);
    return;
  }
  if (!owed.flow.is_tcp() || answers_.size() >= kMaxAnswers) return;
  if (answer == nullptr) answer = &answers_.add(node_.hasher.key(owed.flow));
  answer->isn = owed.isn;
  answer->ingress = ingress.info.id;
  answer->overdue = false;
  answers_.schedule(*answer, node_.now() + std::min<Duration>(owed.within_ms * 1ms, kSynAnsweredWithin));
}

bool Backstop::has_failed(NodeId ingress) const {
  const Peer* peer = node_.peers.find(ingress);
  return peer == nullptr || peer->replaced || !node_.peers.alive(*peer);
}

Time Backstop::tick(bool fresh_view) {
  return answers_.run(node_.now(), [&](OwedAnswer& answer) {
    if (!fresh_view || has_failed(answer.ingress)) {
      notifier_.refuse(answer.key.flow, answer.isn, Counter::kRefusedBackstop);
    } else if (!std::exchange(answer.overdue, true)) {
      return answers_.schedule(answer, node_.now() + kFailureKnownWithin);
    }
    answers_.erase(answer);
  });
}

}  // namespace ff
