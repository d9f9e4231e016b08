#include "fabric/gate/backstop.h"

namespace ff {
namespace {

constexpr size_t kMaxDebts = 65536;

}  // namespace

void Backstop::on_owed(const msg::Owed& owed) {
  Debt* debt = debts_.find(owed.flow);
  if (owed.settled) {
    if (debt != nullptr && debt->isn == owed.isn) debts_.erase(*debt);
    return;
  }
  if (!owed.flow.is_tcp() || debts_.size() >= kMaxDebts) return;
  if (debt == nullptr) debt = &debts_.add(node_.hasher.key(owed.flow));
  debt->isn = owed.isn;
  debts_.schedule(*debt, node_.now() + std::min<Duration>(owed.within_ms * 1ms, kDeadline));
}

Time Backstop::tick() {
  return debts_.run(node_.now(), [this](Debt& debt) {
    node_.counters.add(Counter::kRefusedBackstop);
    node_.refuse_player(debt.key.flow, debt.isn);
    debts_.erase(debt);
  });
}

}  // namespace ff
