// A flood that repeats its SYNs can be told from players only by something that a client answers. So while
// such a flood runs, a deferred SYN draws a SYN-ACK with a wrong ack, and TCP's RST echoes that number
// (RFC 9293, 3.10.7.3). The client goes on connecting, and its next SYN has a proven address.
//
// The RST ends a NAT's mapping, and the next SYN makes a new one. So only that SYN is let in, and it may have
// another port and ISN, and come to another forwarder of the site.
#pragma once

#include <deque>

#include "fabric/common/node.h"
#include "fabric/ingress/first_tries.h"
#include "table/pacing.h"

namespace ff {

class AddressProofs {
 public:
  explicit AddressProofs(Node& node) : node_(node) {}

  // The places for repeated SYNs are running out.
  void note_shortage() { challenges_until_ = node_.now() + kChallengesFor; }
  // It is kept for a moment, since it may have overtaken its proof. Linux resends so quickly only once.
  void on_deferred(Bytes syn, Time received);
  // Of the SYN whose challenge a RST with this number would answer.
  static uint32_t challenged_isn(const Key& key, uint32_t seq) { return seq + distance(key); }
  // Tells the site's other forwarders too.
  void on_answer(const Flow& flow);
  void add(const IpAddress& client) { proven_.add(key_of(client), 0, node_.now()); }
  bool has(const IpAddress& client) {
    return proven_.in_use(node_.now()) && proven_.has(key_of(client), 0, node_.now());
  }

  // A deferred SYN that has been proved meanwhile is handed to `open`, and the others are challenged.
  Time tick(absl::FunctionRef<bool(const Key&)> has_gone_in,
            absl::FunctionRef<void(const Key&, const Packet&, Time received)> open);
  void carry(Archive& archive) { archive(challenges_until_); }

 private:
  static constexpr Duration kChallengesFor = 2 * kClientRetriesAfter;

  struct Deferred {
    Time due;
    Time received;
    std::vector<uint8_t> syn;
  };

  static uint32_t distance(const Key& key);
  Key key_of(const IpAddress& client) const { return node_.hasher.key({.client = {client}}); }

  Node& node_;
  std::deque<Deferred> deferred_;
  FirstTries proven_;
  Time challenges_until_{};
  Allowance notices_{500'000, 50'000};
};

}  // namespace ff
