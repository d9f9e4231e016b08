#include "fabric/admission/address_proofs.h"

#include "fabric/admission/familiar_networks.h"

namespace ff {
namespace {

constexpr size_t kMostDeferred = 65536;
constexpr size_t kLargestSyn = 256;  // Room for any options, and a little data.
constexpr size_t kStepsPerTick = 256;
// A later challenge could cross the client's next SYN, and close the mapping that this has used.
constexpr Duration kChallengeWithin = kClientRetriesAfter - 2 * kLongestTrip - kBeat;

}  // namespace

// How far the challenge's ack lies behind the ISN. A firewall passes only what is within a window of it.
uint32_t AddressProofs::distance(const Key& key) {
  constexpr uint32_t kDistances = 60'000;
  return 1 + remix(key.hash) % kDistances;
}

// What a client's SYNs still have in common behind a pool of addresses.
Key AddressProofs::attempt_of(const Flow& flow, uint32_t isn) const {
  const auto network = static_cast<uint32_t>(network_of(flow.client.address));
  return node_.hasher.key({.client = {IpAddress::v4(network), 1}, .service = {IpAddress::v4(isn)}});
}

void AddressProofs::on_deferred(const Flow& flow, Bytes syn, Time received) {
  if (!challenges() || unasked_.size() + asked_.size() >= kMostDeferred || syn.size() > kLargestSyn) return;
  Deferred deferred{flow, {syn.begin(), syn.end()}, received, received + kLongestTrip};
  deferred.due > node_.now() ? unasked_.push_back(std::move(deferred)) : ask_homes(std::move(deferred));
}

void AddressProofs::ask_homes(Deferred deferred) {
  const uint32_t isn = parse_packet(deferred.syn, Direction::kToServer).seq;
  for (const Key& subject : {address_of(deferred.flow), attempt_of(deferred.flow, isn)}) {
    const NodeId home = seats_.holder(subject.shard, node_.self.site);
    if (home != node_.self.id) transport_.send(home, msg::Proof{subject.hash, true});
  }
  deferred.due = node_.now() + kBeat;
  asked_.push_back(std::move(deferred));
}

void AddressProofs::on_proof(Peer& from, const msg::Proof& proof) {
  const Key subject{.hash = proof.subject};
  if (!proof.is_question) {
    proven_.add(subject, 0, node_.now());
  } else if (is_proven(subject)) {
    transport_.send(from, msg::Proof{proof.subject});
  }
}

void AddressProofs::on_answer(const Flow& flow, uint32_t isn) {
  for (const Key& subject : {attempt_of(flow, isn), address_of(flow)}) {
    if (is_proven(subject)) continue;
    proven_.add(subject, 0, node_.now());
    seats_.send(subject.shard, msg::Proof{subject.hash});
  }
}

Time AddressProofs::tick(absl::FunctionRef<bool(const Key&)> has_gone_in,
                         absl::FunctionRef<void(const Key&, const Packet&, Time)> open) {
  proven_.tick(node_.now());
  const auto due = [](const std::deque<Deferred>& line) {
    return line.empty() ? Time::max() : line.front().due;
  };
  for (size_t done = 0; done < kStepsPerTick && due(unasked_) <= node_.now(); ++done, unasked_.pop_front())
    ask_homes(std::move(unasked_.front()));
  for (size_t done = 0; done < kStepsPerTick && due(asked_) <= node_.now(); ++done) {
    const Deferred next = std::move(asked_.front());
    asked_.pop_front();
    const Key key = node_.hasher.key(next.flow);
    if (node_.now() - next.received >= kChallengeWithin || has_gone_in(key)) continue;
    const Packet syn = parse_packet(next.syn, Direction::kToServer);
    if (has(key.flow) || is_proven(attempt_of(key.flow, syn.seq))) {
      open(key, syn, next.received);
    } else {
      // The SYN may be a late copy, and a SYN-ACK would harm an open connection.
      notifier_.challenge(key.flow, syn.seq - distance(key));
    }
  }
  return std::min(due(unasked_), due(asked_));
}

}  // namespace ff
