#include "fabric/gate/backstop.h"

namespace ff {
namespace {

constexpr size_t kMaxDebts = 524288;

}  // namespace

void Backstop::on_owed(const Peer& ingress, const msg::Owed& owed) {
  Debt* debt = debts_.find(owed.flow);
  if (owed.settled) {
    if (debt != nullptr && debt->isn == owed.isn) debts_.erase(*debt);
    return;
  }
  if (!owed.flow.is_tcp() || debts_.size() >= kMaxDebts) return;
  if (debt == nullptr) debt = &debts_.add(node_.hasher.key(owed.flow));
  debt->isn = owed.isn;
  debt->ingress = ingress.info.id;
  debt->overdue = false;
  debts_.schedule(*debt, node_.now() + std::min<Duration>(owed.within_ms * 1ms, kSynAnsweredWithin));
}

bool Backstop::has_failed(NodeId ingress) const {
  const Peer* peer = node_.peers.find(ingress);
  return peer == nullptr || peer->replaced || !node_.peers.alive(*peer);
}

Time Backstop::tick(bool fresh_view) {
  return debts_.run(node_.now(), [&](Debt& debt) {
    if (!fresh_view || has_failed(debt.ingress)) {
      node_.notifier.refuse(debt.key.flow, debt.isn, Counter::kRefusedBackstop);
    } else if (!std::exchange(debt.overdue, true)) {
      return debts_.schedule(debt, node_.now() + kFailureKnownWithin);
    }
    debts_.erase(debt);
  });
}

}  // namespace ff
