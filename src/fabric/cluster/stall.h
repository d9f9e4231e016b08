// An agent that is paused, starved or restarting is as silent as a dead host, though its game servers live.
// So a monitor asks the kernel of a host that has fallen silent, and puts the verdict off while that answers.
#pragma once

#include "fabric/node.h"
#include "wire/kernel_echo.h"

namespace ff {

// What a monitor knows of one host's kernel.
class Stall {
 public:
  void ask(Node& node, const NodeInfo& host) {
    // Only a holder of the key can work it out, and each answer uses it up.
    const HoldId when{static_cast<uint32_t>(to_wire(node.now()))};
    if (!nonce_) nonce_ = node.transport.tokens().make({}, node.self.id, host.id, when);
    node.ports.send_datagram(host.site == node.self.site ? host.address : host.wan_address,
                             KernelEcho::question(node.self.site, host.id, *nonce_));
  }

  void on_answer(const KernelEcho& answer, const Clocks& clocks) {
    if (answer.is_question || answer.nonce != nonce_ || clocks.may_have_waited(clocks.awake())) return;
    nonce_.reset();
    answered_at_ = clocks.awake();
  }

  // Whether the kernel has answered since the agent fell silent, and has not been silent for long itself.
  bool goes_on(Time silent_since, const Clocks& clocks) const {
    return answered_at_ > silent_since && clocks.silence_since(answered_at_) < kDeadAfter;
  }

  void serialize(Archive& archive) { archive(nonce_, answered_at_); }

 private:
  std::optional<uint64_t> nonce_;
  Time answered_at_{};  // On the awake clock.
};

}  // namespace ff
