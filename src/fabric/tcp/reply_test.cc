#include "fabric/tcp/reply_test.h"

#include <absl/container/flat_hash_map.h>

#include "hashing/mix.h"
#include "wire/reply_probe.h"

namespace ff {
namespace {

constexpr Duration kBetweenCalmTrials = 1s;
constexpr Duration kBetweenNewcomersTrials = 250ms;
constexpr Duration kBetweenTrials = 125ms;
// The host hurries for so long after a probe first goes unanswered, and after each miss.
constexpr Duration kHurryLasts = 2s;
// Mere loss lets the probe from the host's own address through no more often than each of these copies. So
// it causes so many misses in a row with a chance below 4^-9, at any rate of loss.
constexpr int kCopiesOfAProbe = 3;
constexpr uint32_t kMissesOfAFault = 9;
static_assert((kMissesOfAFault - 1) * kBetweenTrials >= kOutageAllowed);
constexpr uint32_t kMissesOfAnExit = 4;  // To leave one needlessly harms nobody.
constexpr uint32_t kMissesOfASuspicion = 2;
constexpr Duration kMissesLast = 10s;
constexpr Duration kClientsProofLasts = 1min;
constexpr Duration kSignOfLossLasts = 3s;

}  // namespace

ReplyTest::ReplyTest(const Knowledge& node, Transport& transport, Ports& players, Ports& uplink,
                     const Backends& backends, Receipts& receipts, LentHolds& lent, ReplySender& sender)
    : node_(node),
      transport_(transport),
      players_(players),
      uplink_(uplink),
      backends_(backends),
      receipts_(receipts),
      lent_(lent),
      sender_(sender),
      first_nonce_(remix(node.settings.random_seed ^ remix(to_wire(node.now())))) {
  list_tests();
}

// An address that stays keeps what is known of it.
void ReplyTest::list_tests() {
  lists_ = node_.services.lists();
  absl::flat_hash_map<std::tuple<IpAddress, ServiceId, NodeId>, Test> earlier;
  for (const Test& test : std::exchange(tests_, {}))
    earlier[{test.source.address, test.service, test.exit}] = test;
  const Settings& settings = node_.settings;
  std::vector<NodeId> ways(settings.tests_replies ? 1 : 0, NodeId::kNone);
  for (const NodeId id : exits_) {
    const Peer* exit = node_.peers.find(id);
    const bool is_last_resort = exit != nullptr && !settings.exit_sites.has(exit->info.site);
    if (exits_.size() > 1 && (settings.tests_replies || is_last_resort)) ways.push_back(id);
  }
  trials_ = {};
  const std::vector<Service>& services = node_.settings.services;
  for (ServiceId id = 0; id < services.size(); ++id) {
    for (const IpAddress& address : services[id].addresses) {
      for (const NodeId exit : ways) {
        const Test fresh{.service = id,
                         .exit = exit,
                         .turn = static_cast<uint32_t>(node_.self.id),
                         .proven_at = node_.now()};
        tests_.push_back(earlier.try_emplace({address, id, exit}, fresh).first->second);
        // A filter may let out only the services' ports.
        tests_.back().source = {address, services[id].ports.front().first};
      }
    }
  }
}

Time ReplyTest::tick(bool is_in_order) {
  if (lists_ != node_.services.lists()) list_tests();
  const Settings& settings = node_.settings;
  if (!settings.tests_replies && (!settings.tests_last_resorts || settings.exit_sites.empty()))
    return Time::max();
  if (node_.now() < due_) return due_;
  if (std::vector<NodeId> exits = sender_.exits(); exits != exits_) {
    exits_ = std::move(exits);
    list_tests();
  }
  review();
  review_exits();
  hurry_for_newcomer();
  if (!is_in_order || node_.peers.membership() == nullptr || tests_.empty()) {
    silent_since_ = Time::max();
  } else {
    for (const bool of_an_exit : {false, true}) start_next_trial(of_an_exit);
  }
  return due_ = node_.now() + kBeat / 2;
}

// An exit that has begun to fail goes first, so that it is left before the host's own probes fail by it.
void ReplyTest::start_next_trial(bool of_an_exit) {
  const auto is_due = [&](const Test& test) {
    return (test.exit != NodeId::kNone) == of_an_exit && test.due <= node_.now() && can_probe(test);
  };
  const auto turn_of = [&](const Test& test) {
    const bool is_urgent = of_an_exit && test.misses > 0 && test.misses < kMissesOfAnExit;
    return std::tuple(!is_due(test), !is_urgent, test.due);
  };
  if (Test& next = *std::ranges::min_element(tests_, {}, turn_of); is_due(next)) start_trial(next);
}

bool ReplyTest::can_probe(const Test& test) const {
  return backends_.has(test.service) && test.source.address.is_v4() == node_.self.address.address.is_v4();
}

bool ReplyTest::is_of(const Test& test, const Flow& flow) const {
  return test.exit == NodeId::kNone && test.source.address == flow.service.address &&
         node_.services.find(flow) == test.service;
}

void ReplyTest::hurry_for_newcomer() {
  const std::optional<Flow> flow = std::exchange(newcomer_, std::nullopt);
  if (!flow) return;
  for (Test& test : tests_) {
    // A client's proof lasts longer.
    if (is_of(test, *flow) && test.due == test.proven_at + kBetweenCalmTrials)
      test.due = test.proven_at + kBetweenNewcomersTrials;
  }
}

void ReplyTest::start_trial(Test& test) {
  const Time now = node_.now();
  test.due = now + kBetweenCalmTrials;
  const bool is_doubted = test.unheard_since != Time::max();
  test.turn += is_doubted ? 1 : 0;
  Peer* exit = test.exit != NodeId::kNone ? node_.peers.find(test.exit) : nullptr;
  const SiteId own_site = exit != nullptr ? exit->info.site : node_.self.site;
  absl::InlinedVector<SiteId, kMaxSites> far_sites;
  for (SiteId site = 0; site < node_.settings.sites; ++site) {
    if (site != own_site && node_.peers.site_alive(site)) far_sites.push_back(site);
  }
  if (far_sites.empty()) return;
  std::ranges::rotate(far_sites, far_sites.begin() + static_cast<ptrdiff_t>(test.turn % far_sites.size()));
  Peer* listener = forwarder_in(far_sites.front(), test.turn / far_sites.size());
  if (listener == nullptr || (test.exit != NodeId::kNone && exit == nullptr)) return;

  ++last_trial_;
  trials_[last_trial_ % trials_.size()] = {last_trial_, static_cast<size_t>(&test - tests_.data()), now};
  for (int copies = is_doubted ? kCopiesOfAProbe : 1; copies > 0; --copies)
    send(kAnycast, test.source, listener->info.wan_address, exit);
  if (is_doubted) send_controls(test, own_site, *listener, far_sites);
  test.unheard_since = std::min(test.unheard_since, now);
  if (exit == nullptr) silent_since_ = std::min(silent_since_, now);
  if (now - std::max(test.unheard_since, test.missed_at) < kHurryLasts)
    test.due = now + kBetweenTrials + (is_doubted ? Duration{} : node_.peers.round_trip(*listener));
}

void ReplyTest::send_controls(const Test& test, SiteId own_site, Peer& listener,
                              std::span<const SiteId> far_sites) {
  const Endpoint& there = listener.info.wan_address;
  send(kOwnAddress, node_.self.address, there);
  Peer* neighbour = forwarder_in(own_site, test.turn);
  if (neighbour == nullptr) return;
  send(kNeighbour, test.source, there, neighbour);
  Peer* third = far_sites.size() > 1 ? forwarder_in(far_sites[1], test.turn) : nullptr;
  if (third == nullptr) return;
  send(kThirdSite, test.source, there, third);
  send(kInward, test.source, neighbour->info.wan_address, &listener);
  // The listener may be behind a check itself. This shows less, but enough to leave an exit.
  if (test.exit != NodeId::kNone) send(kInward, test.source, neighbour->info.wan_address, third);
}

Peer* ReplyTest::forwarder_in(SiteId site, size_t turn) const {
  return transport_.paths().any_forwarder(site, *node_.peers.find(node_.self.id), turn);
}

void ReplyTest::send(Probe probe, const Endpoint& from, const Endpoint& to, Peer* by) {
  if (from.address.is_v4() != to.address.is_v4()) return;
  const Flow flow{to, from, Protocol::kUdp};
  const ReplyProbe payload{node_.self.id, first_nonce_ + last_trial_ * kProbes + probe};
  std::array<uint8_t, kMaxHeaderBytes + ReplyProbe::kBytes> buffer{};
  const Bytes packet = build_udp(buffer, flow, Direction::kToClient, payload.write(node_.self.site));
  by != nullptr ? transport_.send(*by, msg::ForPlayer{flow, packet})
                : (probe == kOwnAddress ? uplink_ : players_).send_to_player(to.address, packet);
}

void ReplyTest::on_heard(const msg::ProbeHeard& heard) {
  const uint64_t number = (heard.nonce - first_nonce_) / kProbes;
  const auto probe = static_cast<Probe>((heard.nonce - first_nonce_) % kProbes);
  Trial& trial = trials_[number % trials_.size()];
  if (number == 0 || trial.number != number) return;
  Test& test = tests_[trial.test];
  if ((probe == kAnycast && test.exit == NodeId::kNone) || probe == kOwnAddress) {
    heard_at_ = node_.now();
    silent_since_ = Time::max();
  }
  const bool was_a_miss = trial.is_a_miss(test.source.address);
  trial.heard_from[probe] = heard.sender.address;
  if (probe == kAnycast) {
    sender_.note_proven(test.exit);
    return test.note_proven(trial.sent, kBetweenCalmTrials);
  }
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

bool ReplyTest::Test::has_failed() const { return exit == NodeId::kNone && misses >= kMissesOfAFault; }

// No probe can try the other family. If a service's tested addresses have all failed, the network seems to
// check every source, and only a client can show otherwise. A service that has none goes by the host's.
bool ReplyTest::is_shut(const Test& test) const {
  if (can_probe(test)) return test.has_failed();
  return (unheard_ >> test.service & 1) != 0 && !receipts_.has_proof(test.source.address);
}

void ReplyTest::review() {
  is_suspicious_ = false;
  fault_.clear();
  uint64_t failed = 0;
  uint64_t sound = 0;
  for (Test& test : tests_) {
    // Only a probe that gets out clears an exit. With few sites left, its misses may no longer be provable.
    if (test.exit != NodeId::kNone) continue;
    if (node_.now() - test.missed_at > kMissesLast) test.misses = 0;
    if (test.misses >= kMissesOfASuspicion && receipts_.has_proof(test.source.address))
      test.note_proven(node_.now(), kClientsProofLasts);
    is_suspicious_ |= test.misses >= kMissesOfASuspicion && !test.has_failed();
    (test.has_failed() ? failed : sound) |= uint64_t{can_probe(test)} << test.service;
    if (test.has_failed()) {
      fault_ = "packets from " + test.source.address.to_string() +
               " do not get out, though the host's own do: " +
               (node_.settings.exit_sites.empty()
                    ? R"(its network must not check their source, unless servers.replies is "forwarder")"
                    : "its exits must be let send them");
    }
  }
  unheard_ = failed & ~sound;
  if (failed != 0 && sound == 0) unheard_ = ~uint64_t{0} >> (kMaxServices - node_.settings.services.size());
  review_addresses();
  closed_ |= failed & ~sound;  // Whatever the other family does, or these players would find no other host.
}

void ReplyTest::review_addresses() {
  closed_ = unheard_;
  filtered_ = 0;
  absl::flat_hash_set<IpAddress> watched;
  std::vector<IpAddress> shut;
  for (const Test& test : tests_) {
    if (test.exit != NodeId::kNone) continue;
    if (test.misses >= kMissesOfASuspicion || (unheard_ >> test.service & 1) != 0)
      watched.insert(test.source.address);
    if (is_shut(test)) {
      shut.push_back(test.source.address);
      filtered_ |= msg::bit_of(test.source.address);
    } else {
      closed_ &= ~(uint64_t{1} << test.service);
    }
  }
  receipts_.watch(std::move(watched));
  lent_.withhold_addresses(std::move(shut));
}

void ReplyTest::review_exits() {
  std::vector<NodeId> failed;
  for (const Test& test : tests_) {
    if (test.exit != NodeId::kNone && test.misses >= kMissesOfAnExit) failed.push_back(test.exit);
  }
  sender_.avoid(failed);
}

bool ReplyTest::refuses(const Flow& flow) const {
  return !fault_.empty() &&
         std::ranges::any_of(tests_, [&](const Test& test) { return is_of(test, flow) && is_shut(test); });
}

const ReplyTest::Test* ReplyTest::find_failed(const Flow& flow) const {
  if (fault_.empty()) return nullptr;
  const auto found =
      std::ranges::find_if(tests_, [&](const Test& test) { return test.has_failed() && is_of(test, flow); });
  return found != tests_.end() ? &*found : nullptr;
}

void ReplyTest::watch(Hold& hold) const {
  if (lent_.withholds_address_of(hold)) lent_.take_back(hold);
}

bool ReplyTest::has_lost_replies_of(const Hold& hold) const {
  const Test* test = find_failed(hold.flow);
  if (test == nullptr) return false;
  // A real client has missed a reply, and none has shown that it gets any.
  if (receipts_.has_missed_since(test->source.address, test->unheard_since)) return true;
  return hold.flow.is_tcp() ? hold.server_acked != hold.server_next : test->is_older_than(hold);
}

// With exits, the probes may have taken another way than the replies.
bool ReplyTest::has_lost_all_replies_of(const Hold& hold) const {
  const Test* test = find_failed(hold.flow);
  return test != nullptr && exits_.empty() && !hold.flow.is_tcp() && test->is_older_than(hold);
}

// A host whose probes have never been heard has no way to the forwarders by its players' card.
bool ReplyTest::replies_seem_lost() const {
  const Time now = node_.now();
  if (now - receipts_.acknowledged_at() < kOutageAllowed) return false;
  return now - receipts_.missed_at() < kSignOfLossLasts ||
         (silent_since_ < now - kOutageAllowed && now - heard_at_ < kBetweenCalmTrials + kSignOfLossLasts);
}

// The successor may have other services.
void ReplyTest::serialize(Archive& archive) {
  archive(tests_, exits_);
  if (archive.loading()) list_tests();
  review();
}

}  // namespace ff
