// A flood that repeats its SYNs can be told from players only by something that a client answers. So while
// such a flood runs, a deferred SYN draws an ACK with a wrong number, and TCP's RST echoes that
// (RFC 9293, 3.10.7.3). The client goes on connecting, and its next SYN has a proven address.
//
// The RST ends a NAT's mapping, and the next SYN makes a new one. So only that SYN is let in, and it may have
// another port and ISN, and come to any forwarder. The address's homes keep the proof for that one. A NAT
// with a pool may change the address instead. The ISN and network then show a second try, which proves
// nothing, since a flood may use one ISN throughout, but which is answered and not challenged again.
#pragma once

#include <deque>

#include "fabric/admission/first_tries.h"
#include "fabric/cluster/seats.h"

namespace ff {

class AddressProofs {
 public:
  AddressProofs(const Knowledge& node, Transport& transport, Notifier& notifier, Seats& seats)
      : node_(node), transport_(transport), notifier_(notifier), seats_(seats) {}

  // The places for repeated SYNs are running out.
  void note_shortage() { challenges_until_ = node_.now() + kChallengesFor; }
  bool challenges() const { return node_.now() < challenges_until_; }
  // It is kept until a proof that it has overtaken would be here. Linux resends so quickly only once.
  void on_deferred(const Flow& flow, Bytes syn, Time received);
  // Of the SYN whose challenge a RST with this number would answer.
  static uint32_t challenged_isn(const Key& key, uint32_t seq) { return seq + distance(key); }
  void on_answer(const Flow& flow, uint32_t isn);
  void on_proof(Peer& from, const msg::Proof& proof);
  bool has(const Flow& flow) { return proven_.in_use(node_.now()) && is_proven(address_of(flow)); }

  // A deferred SYN that has been proved meanwhile is handed to `open`, and the others are challenged.
  Time tick(absl::FunctionRef<bool(const Key&)> has_gone_in,
            absl::FunctionRef<void(const Key&, const Packet&, Time received)> open);
  void serialize(Archive& archive) { archive(challenges_until_); }

 private:
  static constexpr Duration kChallengesFor = 2 * kClientRetriesAfter;

  struct Deferred {
    Flow flow;
    std::vector<uint8_t> syn;
    Time received;
    Time due;
  };

  static uint32_t distance(const Key& key);
  Key address_of(const Flow& flow) const { return node_.hasher.key({.client = {flow.client.address}}); }
  Key attempt_of(const Flow& flow, uint32_t isn) const;
  bool is_proven(const Key& subject) { return proven_.has(subject, 0, node_.now()); }
  void ask_homes(Deferred deferred);

  const Knowledge& node_;
  Transport& transport_;
  Notifier& notifier_;
  Seats& seats_;
  std::deque<Deferred> unasked_;
  std::deque<Deferred> asked_;
  FirstTries proven_;
  Time challenges_until_{};
};

}  // namespace ff
