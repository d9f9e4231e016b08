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
  deferred.due > node_.now() ? unasked_.push_back(std::move(deferred)) : ask_home(std::move(deferred));
}

void AddressProofs::ask_home(Deferred deferred) {
  const NodeId home = seats_.holder(address_of(deferred.flow).shard, node_.self.site);
  if (home != node_.self.id) transport_.send(home, msg::IsProven{deferred.flow});
  const uint32_t isn = parse_packet(deferred.syn, Direction::kToServer).seq;
  const NodeId isns_home = seats_.holder(attempt_of(deferred.flow, isn).shard, node_.self.site);
  if (isns_home != node_.self.id) transport_.send(isns_home, msg::Resent{deferred.flow, isn, true});
  deferred.due = node_.now() + kBeat;
  asked_.push_back(std::move(deferred));
}

void AddressProofs::on_question(Peer& from, const msg::IsProven& question) {
  if (has(question.flow)) transport_.send(from, msg::Proven{question.flow});
}

void AddressProofs::on_resent(Peer& from, const msg::Resent& resent) {
  if (!resent.is_question) {
    proven_.add(attempt_of(resent.flow, resent.isn), 0, node_.now());
  } else if (is_resent(resent.flow, resent.isn)) {
    transport_.send(from, msg::Resent{resent.flow, resent.isn});
  }
}

void AddressProofs::on_answer(const Flow& flow, uint32_t isn) {
  if (!is_resent(flow, isn) && proven_.add(attempt_of(flow, isn), 0, node_.now()))
    seats_.send(attempt_of(flow, isn).shard, msg::Resent{flow, isn});
  if (has(flow)) return;
  on_proven({flow});
  seats_.send(address_of(flow).shard, msg::Proven{flow});
}

Time AddressProofs::tick(absl::FunctionRef<bool(const Key&)> has_gone_in,
                         absl::FunctionRef<void(const Key&, const Packet&, Time)> open) {
  proven_.tick(node_.now());
  const auto due = [](const std::deque<Deferred>& line) {
    return line.empty() ? Time::max() : line.front().due;
  };
  for (size_t done = 0; done < kStepsPerTick && due(unasked_) <= node_.now(); ++done, unasked_.pop_front())
    ask_home(std::move(unasked_.front()));
  for (size_t done = 0; done < kStepsPerTick && due(asked_) <= node_.now(); ++done) {
    const Deferred next = std::move(asked_.front());
    asked_.pop_front();
    const Key key = node_.hasher.key(next.flow);
    if (node_.now() - next.received >= kChallengeWithin || has_gone_in(key)) continue;
    const Packet syn = parse_packet(next.syn, Direction::kToServer);
    if (has(key.flow) || is_resent(key.flow, syn.seq)) {
      open(key, syn, next.received);
    } else {
      // The SYN may be a late copy, and a SYN-ACK would harm an open connection.
      notifier_.challenge(key.flow, syn.seq - distance(key));
    }
  }
  return std::min(due(unasked_), due(asked_));
}

}  // namespace ff
