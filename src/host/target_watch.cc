#include "host/target_watch.h"

#include "fabric/base/timing.h"
#include "host/usual_route.h"

namespace ff {
namespace {

constexpr Duration kBetweenCalls = 400ms;
constexpr Duration kBetweenUnansweredCalls = 150ms;
constexpr Duration kTargetSilentFor = kOutageAllowed + 200ms;
constexpr uint32_t kFewestUnansweredCalls = 4;  // The agent itself may have been paused.
// A container that has lost one of its addresses may go on sending from another.
constexpr Duration kSlowestAnswer = 30s;

// Linux asks from that one for the packets that it forwards, whatever source the route names. So a guest that
// answers only its own subnet answers it.
std::optional<IpAddress> nearest_address(const Device& device, const IpAddress& to) {
  std::optional<IpAddress> nearest;
  for (const IpAddress& one : device.addresses) {
    if (one.is_v4() && (!nearest || (one.low32() ^ to.low32()) < (nearest->low32() ^ to.low32())))
      nearest = one;
  }
  return nearest;
}

}  // namespace

TargetWatch::Addresses TargetWatch::start(const Addresses& addresses) {
  Addresses gone;
  for (const Station& station : file_.read()) {
    if (!addresses.contains(station.address)) continue;
    Server& server = servers_[station.address] = {
        .station = station, .answered_at = clock_now(), .seen_at = std::chrono::steady_clock::now()};
    if (!has_lost_device(station)) continue;
    note_gone(server);
    gone.insert(station.address);
  }
  is_started_ = true;
  return gone;
}

void TargetWatch::watch(Addresses addresses) {
  const std::scoped_lock lock(mutex_);
  absl::erase_if(recalled_, [&](const auto& one) { return !addresses.contains(one.first); });
  wanted_ = std::move(addresses);
  is_in_hurry_ = true;
}

void TargetWatch::expect(const IpAddress& address) {
  const std::scoped_lock lock(mutex_);
  expected_.insert(address);
  is_in_hurry_ = true;
}

void TargetWatch::recall(const IpAddress& address, uint32_t station) {
  const std::scoped_lock lock(mutex_);
  recalled_[address] = {station, std::chrono::steady_clock::now()};
}

std::optional<TargetWatch::Recalled> TargetWatch::take_recalled(const IpAddress& address) {
  const std::scoped_lock lock(mutex_);
  const auto found = recalled_.extract(address);
  return found ? std::optional(found.mapped()) : std::nullopt;
}

void TargetWatch::ask_soon(const IpAddress& address) {
  const std::scoped_lock lock(mutex_);
  due_.insert(address);
  is_in_hurry_ = true;
}

std::vector<TargetNews> TargetWatch::take_news() {
  if (!has_news_) return {};
  const std::scoped_lock lock(mutex_);
  has_news_ = false;
  return std::exchange(news_, {});
}

void TargetWatch::note_ends_taken() {
  const std::scoped_lock lock(mutex_);
  if (news_.empty()) has_open_ends_ = false;
}

void TargetWatch::forget_neighbours(std::span<const TargetNews> gone) {
  const std::scoped_lock lock(mutex_);
  to_forget_.insert(to_forget_.end(), gone.begin(), gone.end());
  is_in_hurry_ = true;
}

std::vector<TargetNews> TargetWatch::take_to_forget() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(to_forget_, {});
}

void TargetWatch::look() {
  if (!is_started_) return;
  const Time began = clock_now();
  take_wishes();
  // Linux would send the next container's packets to the last one's hardware address.
  for (const TargetNews& gone : take_to_forget()) netlink_.forget_neighbour(gone.device, gone.address);
  if (servers_.empty()) return save();
  if (!calls_) calls_.emplace();
  macvlans_.reset();
  const std::map<unsigned, Device> devices = list_devices();
  Addresses own;
  for (const auto& [index, device] : devices) own.insert(device.addresses.begin(), device.addresses.end());
  const Time now = clock_now();
  calls_->read_answers(std::bind_front(&TargetWatch::on_answer, this, Sign::kAnswer));
  for (auto& [address, server] : servers_) {
    if (!devices.contains(server.station.link) && has_lost_device(server.station)) note_gone(server);
    const auto device = devices.find(server.station.link);
    const bool is_down = device != devices.end() && !device->second.is_up;
    if (std::exchange(server.is_link_down, is_down) != is_down) {
      tell(server, TargetNews::Kind::kOnlyLink);
    } else if (now - server.asked_at < (server.unanswered > 0 ? kBetweenUnansweredCalls : kBetweenCalls)) {
      continue;
    }
    if (server.unanswered > 0) take_entry_for_answer(server);
    if (server.unanswered > 0) judge(server, now);
    ask(server, devices, own, now);
  }
  // A container answers at once.
  calls_->read_answers(std::bind_front(&TargetWatch::on_answer, this, Sign::kAnswer));
  introduce_host(*calls_, devices);
  asked_since_ = began - kBetweenUnansweredCalls;
  save();
}

void TargetWatch::take_wishes() {
  const std::scoped_lock lock(mutex_);
  if (const std::optional<Addresses> wanted = std::exchange(wanted_, std::nullopt)) {
    is_saved_ &= absl::erase_if(servers_, [&](const auto& one) { return !wanted->contains(one.first); }) == 0;
    for (const IpAddress& address : *wanted) servers_.try_emplace(address, Server{{address}});
  }
  for (const IpAddress& address : std::exchange(expected_, {})) {
    const auto found = servers_.find(address);
    if (found == servers_.end()) continue;
    Server& server = found->second;
    if (std::exchange(server.told, std::nullopt) == TargetNews::Kind::kSilent) server.unanswered = 0;
    due_.insert(address);
  }
  for (const IpAddress& address : std::exchange(due_, {})) {
    const auto found = servers_.find(address);
    if (found != servers_.end() && found->second.unanswered == 0) found->second.asked_at = {};
  }
}

void TargetWatch::on_answer(Sign sign, const NeighbourAnswer& answer) {
  const auto found = servers_.find(answer.address);
  if (found == servers_.end() || found->second.station.device != answer.device) return;
  Server& server = found->second;
  Station& station = server.station;
  if (station.link == 0 && has_lost_device(station)) note_gone(server);
  if (answer.hardware_address ? !identify(server, *answer.hardware_address)
                              : server.has_rival || !station.is_known)
    return;
  is_saved_ &= std::exchange(station.sign, sign) == sign;
  server.has_rival = false;
  if (server.unanswered > 1) returned_.push_back(server);
  server.unanswered = 0;
  server.answered_at = clock_now();
  server.seen_at = std::chrono::steady_clock::now() - (server.answered_at - server.asked_at);
  tell(server, TargetNews::Kind::kAnswers);
}

// A link that has been down may have lost either end's question for the other's hardware address. They would
// ask again only after a second, by when a connection counts as unheard.
void TargetWatch::introduce_host(const NeighbourCalls& calls, const std::map<unsigned, Device>& devices) {
  for (const Server& server : std::exchange(returned_, {})) {
    const Station& station = server.station;
    if (const auto device = devices.find(station.device); device != devices.end())
      calls.call(station.address, station.hardware_address, station.device, device->second, server.sender);
  }
}

// Notes who has answered. False if that answer does not count.
bool TargetWatch::identify(Server& server, const HardwareAddress& heard) {
  Station& station = server.station;
  const unsigned link = find_link(station, heard);
  const bool is_another = station.is_known && heard != station.hardware_address;
  const std::optional<Recalled> recalled = take_recalled(station.address);
  if (recalled && !station.is_known && link != 0 &&
      std::memcmp(&recalled->station, Bytes(heard).last(sizeof(uint32_t)).data(), sizeof(uint32_t)) != 0) {
    server.seen_at = recalled->at;
    server.told.reset();
    note_gone(server);
  }
  // A link may also lead to a bridge with several containers, so the new address must be its end's own.
  if (is_another && link != 0 && link == station.link &&
      netlink_.find_peers_hardware_address(link) == heard) {
    station.hardware_address = heard;
    is_saved_ = false;
    netlink_.forget_neighbour(station.device, station.address);
  } else if (is_another) {
    // A proxy may answer too. So the first one must have missed a question, and a container yields only to
    // another.
    server.has_rival = true;
    if ((server.unanswered < 2 && !server.is_link_down) || (station.link != 0 && link == 0)) return false;
    note_gone(server);
  } else if (station.link != 0 && link != 0 && link != station.link) {
    note_gone(server);  // Docker has made the hardware address from the IP address.
  }
  if (!station.is_known || (station.link == 0 && link != 0)) {
    const GuestDevice macvlan = link == 0 ? find_macvlan(heard) : GuestDevice{};
    station = {station.address, station.device, link, heard, true, station.sign, macvlan};
    server.unanswered = 0;
    server.told.reset();
    is_saved_ = false;
  }
  return true;
}

// The host may itself be a guest, whose uplink leads to many.
unsigned TargetWatch::find_link(const Station& station, const HardwareAddress& hardware_address) {
  const unsigned port = netlink_.find_bridge_port(station.device, hardware_address);
  const unsigned link = port != 0 ? port : station.device;
  if (link == station.link) return link;
  if (!netlink_.find_guest_link(link)) return 0;
  const std::optional<UsualRoute> usual = find_usual_route(netlink_, station.address.is_v4());
  return usual && usual->devices().contains(link) ? 0 : link;
}

// A change in a guest may interrupt the list, and leave its rest in the socket.
GuestDevice TargetWatch::find_macvlan(const HardwareAddress& hardware_address) {
  if (!macvlans_) macvlans_ = Netlink().list_guest_macvlans();
  return macvlans_->count(hardware_address) == 1 ? macvlans_->find(hardware_address)->second : GuestDevice{};
}

bool TargetWatch::has_lost_device(const Station& station) {
  return station.link != 0 ? !netlink_.find_guest_link(station.link)
                           : station.macvlan.index != 0 && netlink_.has_gone(station.macvlan);
}

// Linux never asks a guest for which it has a permanent entry, so that one may ignore the host's address, as
// it does with arp_ignore=2 and a /32. The entry then says who it is. On a bridge it may outlast the guest.
void TargetWatch::take_entry_for_answer(const Server& server) {
  const Station& station = server.station;
  if (station.sign == Sign::kAnswer || server.is_link_down) return;
  const std::optional<HardwareAddress> entry =
      netlink_.find_permanent_neighbour(station.device, station.address);
  if (entry && (*entry == station.hardware_address || find_link(station, *entry) != 0))
    on_answer(Sign::kFound, {station.address, station.device, entry});
}

// One that has never answered may be unable to, so its silence counts only if Linux cannot find it either.
void TargetWatch::judge(Server& server, Time now) {
  const Station& station = server.station;
  if (station.sign == Sign::kNone) {
    const Neighbour state = netlink_.find_neighbour(station.device, station.address);
    const bool is_shunned = server.told == TargetNews::Kind::kSilent;
    if (is_shunned) netlink_.seek_neighbour(station.device, station.address);
    if (state == Neighbour::kKnown || state == Neighbour::kProbed ||
        (state == Neighbour::kUnknown && !is_shunned)) {
      server.unanswered = 0;
      return tell(server, TargetNews::Kind::kAnswers);
    }
  }
  if (!has_moved(server) && still_sends(server) && now - server.answered_at < kSlowestAnswer &&
      !answers_elsewhere(server))
    server.silent_since = server.asked_at;
  if (server.unanswered >= kFewestUnansweredCalls &&
      server.asked_at - server.silent_since >= kTargetSilentFor)
    tell(server, TargetNews::Kind::kSilent);
}

// Its answers may be waiting behind its other packets, in the queue of a limit on its bandwidth.
bool TargetWatch::still_sends(Server& server) {
  const Station& station = server.station;
  const std::optional<GuestLink> link =
      station.link != 0 ? netlink_.find_guest_link(station.link) : std::nullopt;
  if (!link || (station.link != station.device && link->bridge != station.device)) return false;
  return std::exchange(server.received, link->received) != link->received && server.unanswered > 1;
}

// Since it first failed to answer, its container has sent only from other addresses.
bool TargetWatch::has_moved(const Server& server) const {
  const Station& station = server.station;
  if (station.link == 0) return false;
  const uint32_t key = bpf::LinkSources::key_of(station.link, station.address.is_v4());
  if (server.unanswered == 1) sources_.try_put(key, {station.address});
  const bpf::LinkSources sources = sources_.find(key).value_or(bpf::LinkSources{});
  return sources.doubted == station.address && sources.has_another && !sources.has_that;
}

// Its container has answered a later question for another address, so no queue holds its answers up.
bool TargetWatch::answers_elsewhere(const Server& server) const {
  return std::ranges::any_of(servers_, [&](const auto& one) {
    const auto& [address, other] = one;
    return other.station.link == server.station.link && address.is_v4() == server.station.address.is_v4() &&
           other.seen_at > server.seen_at + kBetweenCalls;
  });
}

// One whose route has gone with it is still asked on its last link. One behind a gateway cannot be asked.
void TargetWatch::ask(Server& server, const std::map<unsigned, Device>& devices, const Addresses& own,
                      Time now) {
  Station& station = server.station;
  server.asked_at = now;
  if (!own.contains(server.sender)) server.sender = {};  // Another machine may have it by now.
  if (server.sender == IpAddress{} || server.unanswered > 0 || !station.is_known) {
    const std::optional<FoundRoute> route = netlink_.find_route(station.address);
    const auto device = route && !route->taken.gateway ? devices.find(route->taken.device) : devices.end();
    if (device != devices.end() && device->second.has_arp && !device->second.is_loopback)
      station.device = device->first;
    if (station.device == 0) return;
    if (route && (route->taken.device == station.device || server.sender == IpAddress{}))
      server.sender = route->source;
  }
  if (const auto device = devices.find(station.device); device != devices.end()) {
    server.sender = nearest_address(device->second, station.address).value_or(server.sender);
    const auto call = [&](const std::optional<HardwareAddress>& at) {
      calls_->call(station.address, at, station.device, device->second, server.sender);
    };
    // A proxy delays its answer to a question to all, and another proxy would pass for its successor.
    if (station.is_known) call(station.hardware_address);
    if (!station.is_known || server.unanswered > 0 || server.has_rival) call(std::nullopt);
  }
  if (server.unanswered++ == 0) server.silent_since = now;
}

void TargetWatch::note_gone(Server& server) {
  Station& station = server.station;
  tell(server, TargetNews::Kind::kGone);
  take_recalled(station.address);
  station = {.address = station.address, .device = station.device, .sign = station.sign};
  server.is_link_down = false;
  is_saved_ = false;
}

void TargetWatch::tell(Server& server, TargetNews::Kind kind) {
  if (kind != TargetNews::Kind::kOnlyLink && std::exchange(server.told, kind) == kind) return;
  const std::scoped_lock lock(mutex_);
  news_.push_back({kind, server.station.address, server.seen_at, server.station.device,
                   server.is_link_down ? TargetNews::kLinkIsDown : server.station.link});
  has_news_ = true;
  if (kind == TargetNews::Kind::kGone) has_open_ends_ = true;
}

void TargetWatch::save() {
  if (has_open_ends_ || (std::exchange(is_saved_, true) && file_.is_whole())) return;
  std::vector<Station> stations;
  for (const auto& [address, server] : servers_) {
    if (server.station.sign != Sign::kNone) stations.push_back(server.station);
  }
  file_.replace(stations);
}

}  // namespace ff
