#include "fabric/tcp/reply_test.h"

#include <absl/container/flat_hash_map.h>

#include "hashing/mix.h"
#include "wire/reply_probe.h"

namespace ff {
namespace {

constexpr Duration kBetweenCalmTrials = 1s;
constexpr Duration kBetweenTrials = 125ms;
// The host hurries for so long after a probe first goes unanswered, and after each miss.
constexpr Duration kHurryLasts = 2s;
// Mere loss lets the probe from the host's own address through no more often than each of these copies. So
// it causes so many misses in a row with a chance below 4^-9, at any rate of loss.
constexpr int kCopiesOfAProbe = 3;
constexpr uint32_t kMissesOfAFault = 9;
static_assert((kMissesOfAFault - 1) * kBetweenTrials >= kOutageAllowed);
constexpr uint32_t kMissesOfASuspicion = 2;
constexpr Duration kMissesLast = 10s;
constexpr Duration kClientsProofLasts = 1min;
constexpr Duration kSignOfLossLasts = 3s;

}  // namespace

ReplyTest::ReplyTest(Node& node, Ports& uplink, const Backends& backends, Receipts& receipts)
    : node_(node),
      uplink_(uplink),
      backends_(backends),
      receipts_(receipts),
      first_nonce_(remix(node.settings.random_seed ^ remix(to_wire(node.now())))) {
  list_tests();
}

// An address that stays keeps what is known of it.
void ReplyTest::list_tests() {
  lists_ = node_.services.lists();
  absl::flat_hash_map<std::pair<IpAddress, ServiceId>, Test> earlier;
  for (const Test& test : std::exchange(tests_, {})) earlier[{test.source.address, test.service}] = test;
  trials_ = {};
  const std::vector<Service>& services = node_.settings.services;
  for (ServiceId id = 0; node_.settings.tests_replies && id < services.size(); ++id) {
    for (const IpAddress& address : services[id].addresses) {
      const Test fresh{.service = id, .turn = static_cast<uint32_t>(node_.self.id), .proven_at = node_.now()};
      tests_.push_back(earlier.try_emplace({address, id}, fresh).first->second);
      // A filter may let out only the services' ports.
      tests_.back().source = {address, services[id].ports.front().first};
    }
  }
}

Time ReplyTest::tick(bool is_in_order) {
  if (lists_ != node_.services.lists()) list_tests();
  if (tests_.empty()) return Time::max();
  if (node_.now() < due_) return due_;
  review();
  Test& next = *std::ranges::min_element(tests_, {}, &Test::due);
  if (!is_in_order || node_.peers.membership() == nullptr) {
    silent_since_ = Time::max();
  } else if (next.due <= node_.now()) {
    start_trial(next);
  }
  return due_ = node_.now() + kBeat / 2;
}

void ReplyTest::start_trial(Test& test) {
  const Time now = node_.now();
  test.due = now + kBetweenCalmTrials;
  if (!backends_.has(test.service) || test.source.address.is_v4() != node_.self.address.address.is_v4())
    return;
  const bool is_doubted = test.unheard_since != Time::max();
  test.turn += is_doubted ? 1 : 0;
  absl::InlinedVector<SiteId, kMaxSites> far_sites;
  for (SiteId site = 0; site < node_.settings.sites; ++site) {
    if (site != node_.self.site && node_.peers.site_alive(site)) far_sites.push_back(site);
  }
  if (far_sites.empty()) return;
  std::ranges::rotate(far_sites, far_sites.begin() + static_cast<ptrdiff_t>(test.turn % far_sites.size()));
  Peer* witness = forwarder_in(far_sites.front(), test.turn / far_sites.size());
  if (witness == nullptr) return;

  ++last_trial_;
  trials_[last_trial_ % trials_.size()] = {last_trial_, static_cast<size_t>(&test - tests_.data()), now};
  for (int copies = is_doubted ? kCopiesOfAProbe : 1; copies > 0; --copies)
    send(kAnycast, test.source, witness->info.wan_address);
  if (is_doubted) send_controls(test, *witness, far_sites);
  test.unheard_since = std::min(test.unheard_since, now);
  silent_since_ = std::min(silent_since_, now);
  if (now - std::max(test.unheard_since, test.missed_at) < kHurryLasts)
    test.due = now + kBetweenTrials + (is_doubted ? Duration{} : node_.peers.round_trip(*witness));
}

void ReplyTest::send_controls(const Test& test, Peer& witness, std::span<const SiteId> far_sites) {
  const Endpoint& there = witness.info.wan_address;
  send(kOwnAddress, node_.self.address, there);
  Peer* neighbour = forwarder_in(node_.self.site, test.turn);
  if (neighbour == nullptr) return;
  send(kNeighbour, test.source, there, neighbour);
  Peer* third = far_sites.size() > 1 ? forwarder_in(far_sites[1], test.turn) : nullptr;
  if (third == nullptr) return;
  send(kThirdSite, test.source, there, third);
  send(kInward, test.source, neighbour->info.wan_address, &witness);
}

Peer* ReplyTest::forwarder_in(SiteId site, size_t turn) const {
  return node_.transport.paths().any_forwarder(site, *node_.peers.find(node_.self.id), turn);
}

void ReplyTest::send(Probe probe, const Endpoint& from, const Endpoint& to, Peer* by) {
  if (from.address.is_v4() != to.address.is_v4()) return;
  const Flow flow{to, from, Protocol::kUdp};
  const ReplyProbe payload{node_.self.id, first_nonce_ + last_trial_ * kProbes + probe};
  std::array<uint8_t, kMaxHeaderBytes + ReplyProbe::kBytes> buffer{};
  const Bytes packet = build_udp(buffer, flow, Direction::kToClient, payload.write(node_.self.site));
  by != nullptr ? node_.transport.send(*by, msg::ForPlayer{flow, packet})
                : (probe == kOwnAddress ? uplink_ : node_.ports).send_to_player(to.address, packet);
}

void ReplyTest::on_heard(const msg::ProbeHeard& heard) {
  const uint64_t number = (heard.nonce - first_nonce_) / kProbes;
  const auto probe = static_cast<Probe>((heard.nonce - first_nonce_) % kProbes);
  Trial& trial = trials_[number % trials_.size()];
  if (number == 0 || trial.number != number) return;
  if (probe == kAnycast || probe == kOwnAddress) {
    heard_at_ = node_.now();
    silent_since_ = Time::max();
  }
  Test& test = tests_[trial.test];
  const bool was_a_miss = trial.is_a_miss(test.source.address);
  trial.heard_from[probe] = heard.sender.address;
  if (probe == kAnycast) return test.note_proven(trial.sent, kBetweenCalmTrials);
  if (was_a_miss || !trial.is_a_miss(test.source.address) || trial.sent < test.unheard_since) return;
  ++test.misses;
  test.missed_at = node_.now();
}

// A forwarder that masquerades gets its probe past filters that stop the host's. A NAT that the host's probes
// pass too makes no such difference.
bool ReplyTest::Trial::is_a_miss(const IpAddress& anycast) const {
  if (heard_from[kAnycast] || !heard_from[kOwnAddress]) return false;
  const auto counts = [&](Probe probe) {
    return heard_from[probe] == anycast || heard_from[probe] == heard_from[kOwnAddress];
  };
  return counts(kNeighbour) || (counts(kThirdSite) && counts(kInward));
}

void ReplyTest::Test::note_proven(Time at, Duration rest) {
  proven_at = std::max(proven_at, at);
  due = std::max(due, at + rest);
  unheard_since = Time::max();
  misses = 0;
}

void ReplyTest::review() {
  is_suspicious_ = false;
  fault_.clear();
  for (Test& test : tests_) {
    if (node_.now() - test.missed_at > kMissesLast) test.misses = 0;
    if (test.misses >= kMissesOfASuspicion && receipts_.has_proof(test.source.address))
      test.note_proven(node_.now(), kClientsProofLasts);
    is_suspicious_ |= test.misses >= kMissesOfASuspicion;
    if (test.misses >= kMissesOfAFault) {
      fault_ = "packets from " + test.source.address.to_string() +
               " do not get out, though the host's own do: " +
               (node_.settings.exit_sites.empty()
                    ? R"(its network must not check their source, unless servers.replies is "forwarder")"
                    : "its exits must be let send them, or be left out of servers.exit_sites");
    }
  }
  receipts_.watch(is_suspicious_);
}

const ReplyTest::Test* ReplyTest::find_failed(const IpAddress& anycast) const {
  if (fault_.empty()) return nullptr;
  const auto found = std::ranges::find_if(tests_, [&](const Test& test) {
    return test.misses >= kMissesOfAFault && test.source.address == anycast;
  });
  return found != tests_.end() ? &*found : nullptr;
}

bool ReplyTest::has_lost_replies_of(const Hold& hold) const {
  const Test* test = find_failed(hold.flow.service.address);
  if (test == nullptr) return false;
  // A real client has missed a reply, and none has shown that it gets any.
  if (receipts_.missed_at() > test->unheard_since) return true;
  return hold.flow.is_tcp() ? hold.server_acked != hold.server_next
                            : hold.udp.first_heard_at >= to_seconds(test->proven_at);
}

// A host whose probes have never been heard has no way to the forwarders by its players' card.
bool ReplyTest::replies_seem_lost() const {
  const Time now = node_.now();
  if (now - receipts_.acknowledged_at() < kOutageAllowed) return false;
  return now - receipts_.missed_at() < kSignOfLossLasts ||
         (silent_since_ < now - kOutageAllowed && now - heard_at_ < kBetweenCalmTrials + kSignOfLossLasts);
}

// The successor may have other services, and then begins afresh.
void ReplyTest::serialize(Archive& archive) {
  std::vector<Test> carried = tests_;
  archive(carried);
  const auto is_same = [](const Test& a, const Test& b) {
    return a.source == b.source && a.service == b.service;
  };
  if (std::ranges::equal(carried, tests_, is_same)) tests_ = std::move(carried);
  review();
}

}  // namespace ff
