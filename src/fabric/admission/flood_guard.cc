#include "fabric/admission/flood_guard.h"

namespace ff {
namespace {

using enum FloodSieve::Kind;

constexpr Duration kGuardStep = 8ms;
constexpr Duration kStandingQueue = 8ms;
constexpr Duration kShedTuplesLast = 4s;  // Old systems send their SYN again after 3 s.
constexpr size_t kNetworkBytesInAMessage = 1024;
constexpr size_t kUdpNetworksAt = sizeof(NetworkSet);
static_assert(2 * kUdpNetworksAt - 1 <= UINT16_MAX);

// A rush of real clients seems vain too, until their first handshakes have ended.
constexpr double kVainInAFlood = 16'384;
// UDP clients may have no second try. If they come at a pace that can be read, so many get an answer each.
constexpr double kUdpFlowsInABurst = 100'000;
constexpr double kUsualVainPerSecond = 2'000;
constexpr double kTriesForConfirmed = 1.25;

// About a third of what a thread reads.
constexpr double kMostPerSecond = 128'000;
constexpr double kBurstSeconds = 0.04;
constexpr double kRecentSeconds = 0.05;
constexpr double kGrowthPerSecond = 1;

bool is_loud_first_try(uint32_t rank) { return (rank & (FloodSieve::kQuiet | FloodSieve::kAgain)) == 0; }

// A class keeps so much however busy the thread is. Only loud strangers get no more than a trickle.
double least_budget(FloodSieve::Kind kind, uint32_t rank) {
  const bool is_known = rank >= FloodSieve::kKnownElsewhere;
  double least = rank >= FloodSieve::kFamiliar ? 64'000 : is_known ? 32'000 : 16'000;
  if (is_loud_first_try(rank)) least = is_known ? 16'000 : 2'000;
  return kind == kNewFlow ? least / 4 : least;
}

void follow(double& per_second, double count, double seconds) {
  per_second += (count / seconds - per_second) * std::min(seconds / kRecentSeconds, 1.0);
}

}  // namespace

void FloodGuard::use(const SieveMemory& memory) {
  sieve_->budgets = {};
  sieve_->shed = {};
  traffic_ = {};
  lent_list_.reset();
  kernel_ = memory;
  sieve_ = memory.sieve != nullptr ? memory.sieve : &own_sieve_[0];
}

ShedTuples& FloodGuard::row_of(uint64_t hash) {
  const uint32_t row = ShedTuples::row_of(hash);
  return kernel_.sieve != nullptr ? kernel_.shed_tuples[row] : own_shed_tuples_[row];
}

uint64_t FloodGuard::hash_of(const SlotKey& key) const {
  return key.wide_hash(kernel_.sieve != nullptr ? kernel_.seed : node_.settings.random_seed);
}

bool FloodGuard::passes(Kind kind, const SlotKey& key) {
  const uint64_t hash = hash_of(key);
  return sieve_->passes(kind, network_of(key), hash, [&] { return &row_of(hash); }, 0);
}

bool FloodGuard::find_shed(const Flow& flow) {
  const uint64_t hash = hash_of(SlotKey::of(flow));
  return row_of(hash).has(hash);
}

void FloodGuard::expect_again(const Flow& flow) {
  if (!is_flooded() || find_shed(flow)) return;
  const uint64_t hash = hash_of(SlotKey::of(flow));
  row_of(hash).add(hash);
}

bool FloodGuard::sheds_packet(const Packet& packet) {
  if (kernel_.sieve != nullptr || packet.kind > PacketKind::kUdp) return false;
  const SlotKey key = SlotKey::of(packet.flow);
  const Kind kind = FloodSieve::kind_of(key, packet.flags);
  sieve_->charge(kind, network_of(key));
  return !passes(kind, key);
}

bool FloodGuard::sheds_new_udp_flow(const Flow& flow, size_t packets) {
  if (passes(kNewFlow, SlotKey::of(flow))) return false;
  // One that has sent more has had its second try already.
  if (packets > 1 && passes(kNewFlow, SlotKey::of(flow))) return false;
  counters_.add(Counter::kDropFlood, packets);
  return true;
}

void FloodGuard::note_syn(const Flow& flow) {
  const Network network = network_of(flow.client.address);
  if (kernel_.sieve == nullptr) sieve_->charge(kSyn, network);
  if (sieve_->is_quiet(kSyn, network) && !quiet_syns_.take(node_.now()))
    quiet_flood_until_ = node_.now() + 1s;
  note_shortage();
}

void FloodGuard::on_confirmed(const Flow& flow) {
  Traffic& traffic = traffic_[flow.is_tcp() ? kSyn : kDatagram];
  traffic.vain -= kTriesForConfirmed;
  on_moved(flow);
}

// A flood's datagrams meet its own flows by chance. They may keep a network familiar, but not make it so.
void FloodGuard::on_moved(const Flow& flow) {
  if (flow.is_tcp()) return here_.tcp.add(flow.client.address);
  if (!traffic_[kDatagram].is_flood || is_familiar(flow)) here_.udp.add(flow.client.address);
}

// `dropped` packets have been found to be of no use, whatever their kind.
void FloodGuard::take_stock(Kind kind, double seconds, uint64_t dropped) {
  Traffic& traffic = traffic_[kind];
  uint64_t passed = 0;
  for (uint32_t rank = 0; rank < FloodSieve::kClasses; ++rank) {
    Class& each = traffic.classes[rank];
    const uint64_t more = load_once(sieve_->budgets[kind][rank].passed) - each.passed;
    follow(each.passing, static_cast<double>(more), seconds);
    each.passed += more;
    passed += more;
  }
  uint64_t shed = 0;
  for (const FloodSieve::Shed& of_core : sieve_->shed) shed += load_once(of_core.packets[kind]);
  shed -= std::exchange(traffic.shed, shed);
  if (kind != kNewFlow) counters_.add(Counter::kDropFlood, shed);
  follow(traffic.offered, static_cast<double>(passed + shed), seconds);

  // Segments and datagrams are mostly of connections that have moved or rested. The others are vain unless
  // they are confirmed.
  const uint64_t vain = shed + (kind == kSegment || kind == kDatagram ? std::min(passed, dropped) : passed);
  if (kind == kNewFlow) {
    traffic_[kDatagram].vain += static_cast<double>(vain);
    traffic.is_flood = traffic_[kDatagram].is_flood;
    return;
  }
  const bool may_be_burst = kind == kDatagram && !traffic.is_flood && traffic.offered <= kMostPerSecond;
  const double most = may_be_burst ? kUdpFlowsInABurst : kVainInAFlood;
  traffic.vain =
      std::clamp(traffic.vain + static_cast<double>(vain) - kUsualVainPerSecond * seconds, 0.0, 1.5 * most);
  traffic.is_flood = traffic.vain > most;
}

// A flood that is far beyond the thread gains nothing from its spare time: players who are among it get in by
// trying again.
void FloodGuard::fit_budgets(Kind kind, double seconds, bool is_pressed) {
  Traffic& traffic = traffic_[kind];
  const bool is_hopeless = traffic_[kind == kNewFlow ? kDatagram : kind].offered > kMostPerSecond;
  bool must_cut = is_pressed;
  for (uint32_t rank = 0; rank < FloodSieve::kClasses; ++rank) {
    Class& each = traffic.classes[rank];
    const double least = least_budget(kind, rank);
    if (!traffic.is_flood) {
      each.per_second = kMostPerSecond;
    } else if (is_hopeless && (rank == 0 || kind == kNewFlow || (kind == kSyn && is_loud_first_try(rank)))) {
      each.per_second = least;
    } else if (!is_pressed) {
      each.per_second = std::clamp(each.per_second * (1 + kGrowthPerSecond * seconds), least, kMostPerSecond);
    } else if (const double used = std::min(each.per_second, each.passing); must_cut && used > least) {
      each.per_second = std::max(used / 2, least);
      must_cut = false;
    }
  }
}

// A thread that has no time grants nothing, so the kernel cannot fill its queue meanwhile.
void FloodGuard::grant(Kind kind, double seconds) {
  for (uint32_t rank = 0; rank < FloodSieve::kClasses; ++rank) {
    const Class& each = traffic_[kind].classes[rank];
    uint64_t& allowed = sieve_->budgets[kind][rank].allowed;
    const auto packets_in = [&](double span) { return static_cast<uint64_t>(each.per_second * span) + 1; };
    uint64_t most = traffic_[kind].is_flood ? each.passed + packets_in(kBurstSeconds) : 0;
    if (allowed != 0) most = std::min(most, allowed + packets_in(seconds));
    if (allowed != most) store_once(allowed, most);
  }
}

void FloodGuard::lend_addresses() {
  if (kernel_.addresses == nullptr ||
      std::exchange(lent_list_, node_.services.lists()) == node_.services.lists())
    return;
  kernel_.addresses->hashes.fill(0);
  for (const IpAddress& address : addresses_of(node_.settings.services))
    kernel_.addresses->add(SlotKey::of({.service = {address}}));
}

// Each time it turns to other forwarders, since each knows only some of its site's networks. They keep ours,
// for our site's loss and for our next start.
void FloodGuard::exchange_networks() {
  const uint64_t turn = remix(uint64_t{static_cast<uint32_t>(node_.self.id)} << 32 | asked_++);
  const auto shard = static_cast<ShardId>(turn % node_.settings.shards);
  SiteSet skipped;
  if (seats_.mine(shard)) skipped.add(node_.self.site);
  const bool is_new = node_.now() - started_at_ < FamiliarNetworks::kPeriod;
  seats_.send(shard, msg::GetNetworks{is_new}, skipped);
  list_networks(/*with_others=*/false, [&](const msg::Networks& part) { seats_.send(shard, part, skipped); });
}

// Only a new forwarder is told what others have told us, or no network would ever be forgotten.
void FloodGuard::on_get_networks(Peer& from, const msg::GetNetworks& question) {
  list_networks(question.is_new, [&](const msg::Networks& part) { transport_.send(from, part); });
}

void FloodGuard::on_networks(const msg::Networks& part) {
  elsewhere_.of(part.at >= kUdpNetworksAt).add(part.at % kUdpNetworksAt, part.bits);
}

void FloodGuard::list_networks(bool with_others, absl::FunctionRef<void(const msg::Networks&)> send) {
  std::array<uint8_t, kNetworkBytesInAMessage> bits{};
  for (const bool by_udp : {false, true}) {
    const auto& own = here_.of(by_udp).all().bits;
    const auto& others = elsewhere_.of(by_udp).all().bits;
    for (size_t at = 0; at < own.size(); at += bits.size()) {
      for (size_t index = 0; index < bits.size(); ++index)
        bits[index] = own[at + index] | (with_others ? others[at + index] : 0);
      if (std::ranges::any_of(bits, std::identity()))
        send({static_cast<uint16_t>(at + (by_udp ? kUdpNetworksAt : 0)), bits});
    }
  }
}

void FloodGuard::tick(bool flows_wait) {
  const Time now = node_.now();
  if (now - stepped_at_ < kGuardStep) return;
  const double seconds = std::chrono::duration<double>(now - std::exchange(stepped_at_, now)).count();
  for (FamiliarNetworks* networks : {&here_.tcp, &here_.udp, &elsewhere_.tcp, &elsewhere_.udp})
    networks->tick(now);
  store_once(sieve_->now, SlotTime::of(now));
  lend_addresses();

  uint64_t dropped = 0;
  for (const Counter cause : {Counter::kDropUnknownTuple, Counter::kDropNoService, Counter::kDropMalformed})
    dropped += counters_[cause];
  dropped -= std::exchange(dropped_, dropped);
  const Duration waited = std::exchange(least_wait_, Duration::max());
  const bool is_behind = node_.load.behind() || (waited != Duration::max() && waited >= kStandingQueue);
  for (const Kind kind : {kSyn, kSegment, kDatagram, kOddPacket, kNewFlow}) {
    take_stock(kind, seconds, dropped);
    fit_budgets(kind, seconds, is_behind || (kind == kNewFlow && flows_wait));
    grant(kind, seconds);
  }

  if (now >= remembers_until_) own_shed_tuples_.release();
  if (std::ranges::none_of(traffic_, &Traffic::is_flood)) return;
  remembers_until_ = now + kShedTuplesLast;
  sieve_->familiar = here_.tcp.all();
  sieve_->familiar_by_udp = here_.udp.all();
  std::ranges::transform(elsewhere_.tcp.all().bits, elsewhere_.of(traffic_[kDatagram].is_flood).all().bits,
                         sieve_->known_elsewhere.bits.begin(), std::bit_or());
  note_shortage();
}

}  // namespace ff
