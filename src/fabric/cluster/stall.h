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
    if (!nonce_) {
      const TunnelTokens& tokens = node.transport.tokens();
      nonce_ = uint64_t{tokens.echo_passwords(host.id).front()} << 32 |
               static_cast<uint32_t>(tokens.make({}, node.self.id, host.id, when));
      asked_at_ = {node.clocks.awake(), node.now()};
    }
    const KernelEcho::Datagram question = KernelEcho::question(node.self.site, host.id, *nonce_);
    const Endpoint& nearest = host.site == node.self.site ? host.address : host.wan_address;
    node.ports.send_datagram(nearest, question);
    // An answer at either address shows that the machine lives. A drill can answer only at this one.
    // A forwarder that lacks etcd may not know it.
    if (nearest != host.wan_address && host.wan_address.port != 0 &&
        node.now() - asked_at_.real >= kSuspectAfter)
      node.ports.send_datagram(host.wan_address, question);
  }

  void on_answer(const KernelEcho& answer, const Clocks& clocks) {
    if (answer.is_question || answer.nonce != nonce_) return;
    nonce_.reset();
    // An answer that has waited through a pause may be as old as its question.
    answered_at_ = clocks.may_have_waited(clocks.awake()) ? asked_at_ : Moment{clocks.awake(), clocks.now()};
  }

  bool has_answered() const { return answered_at_.awake != Time{}; }
  // Whether the kernel has answered since the agent fell silent, and has not been silent for long itself.
  bool goes_on(Time silent_since, const Clocks& clocks) const {
    return answered_at_.awake > silent_since && clocks.silence_since(answered_at_.awake) < kDeadAfter;
  }
  // For all that a slow monitor knows.
  bool may_be_over(const Clocks& clocks) const { return clocks.now() - answered_at_.real >= kDeadAfter; }

  void serialize(Archive& archive) { archive(nonce_, asked_at_, answered_at_); }

 private:
  struct Moment {
    Time awake{};
    Time real{};
  };

  std::optional<uint64_t> nonce_;
  Moment asked_at_;  // First, with that nonce.
  Moment answered_at_;
};

}  // namespace ff
