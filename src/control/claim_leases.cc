#include "control/claim_leases.h"

#include <fmt/format.h>
#include <sodium.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "control/memory_copy.h"
#include "control/port_rests.h"
#include "control/replace_file.h"

namespace ff {
namespace {

constexpr size_t kSmallestBlock = 8;
constexpr size_t kInUseForEachSpare = 8;
constexpr Duration kLeasePatience = 5s;
constexpr Duration kBetweenBalances = 1s;
constexpr const char* kLeaseIsOnItsWay = "etcd or the forwarders have yet to confirm more";

}  // namespace

PortLeases::PortLeases(const std::shared_ptr<const Config>& config, ClaimRecord self, std::mutex& mutex,
                       HeldClaims& claims)
    : config_(config), self_(std::move(self)), mutex_(mutex), claims_(claims), shortage_(kLeaseIsOnItsWay) {}

void PortLeases::start() {
  load();
  worker_ = std::jthread(std::bind_front(&PortLeases::run, this));
}

bool PortLeases::fits(ServicePort port) const {
  const std::vector<Service>& services = config_->settings.services;
  return port.service < services.size() && has_port(services[port.service], port.port) &&
         services[port.service].placement == Placement::kClaimed;
}

void PortLeases::follow_services() {
  const std::vector<Service>& services = config_->settings.services;
  std::erase_if(lacking_, [&](const auto& one) {
    return one.first >= services.size() || services[one.first].placement != Placement::kClaimed;
  });
  for (auto& [port, lease] : leases_) lease.is_held &= fits(port) || claims_.contains(port);
}

void PortLeases::note(ClaimsRead read) {
  read_ = std::max(read_, read.by_quorum);
  for (auto& [port, lease] : leases_)
    lease.is_held &= !read.none.covers(lease.written) || claims_.contains(port);
}

void PortLeases::give_up_unread() {
  constexpr Duration kReadWithin = 3s;
  for (auto& [port, lease] : leases_) {
    const bool is_from_the_file = lease.written_at == Clock::time_point{};
    if (lease.written > read_ && !is_from_the_file && lease.written_at < Clock::now() - kReadWithin &&
        !claims_.contains(port))
      lease.is_held = false;
  }
}

std::vector<ServicePort> PortLeases::spare_ports(ServiceId service) const {
  std::vector<ServicePort> spare;
  for (const auto& [port, lease] : leases_) {
    if (port.service == service && lease.is_held && !claims_.contains(port) && fits(port))
      spare.push_back(port);
  }
  return spare;
}

std::vector<ServicePort> PortLeases::find_spare(ServiceId service, size_t count, ClaimsRead read) {
  std::vector<ServicePort> found = spare_ports(service);
  std::erase_if(found, [&, now = Clock::now()](ServicePort port) {
    const Lease& lease = leases_.at(port);
    return lease.written_at > now || !is_read_by_enough(lease.written, read, now - lease.written_at);
  });
  found.resize(std::min(found.size(), count));
  lacking_[service] = count - found.size();
  asked_at_[service] = Clock::now();
  is_asked_ = true;
  asked_.notify_one();
  return found;
}

bool PortLeases::is_short() const { return shortage_ != kLeaseIsOnItsWay; }

void PortLeases::give_up(ServicePort port) {
  if (const auto found = leases_.find(port); found != leases_.end()) found->second.is_held = false;
}

void PortLeases::keep_only(const std::vector<ServicePort>& sorted) {
  for (auto& [port, lease] : leases_) lease.is_held &= std::ranges::binary_search(sorted, port);
}

void PortLeases::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  Store store(*config_, kLeasePatience, stop);
  store.client().check_cluster();
  while (!stop.stop_requested()) {
    store.client().recheck_cluster();
    store.expect_revision(read_);
    is_asked_ = false;
    std::string failure;
    const auto attempt = [&](auto step) {
      try {
        step();
      } catch (const std::exception& error) {
        failure = error.what();
      }
    };
    follow_services();
    give_up_unread();
    for (const auto& asked : std::map(lacking_)) attempt([&] { balance(store, asked.first); });
    attempt([&] { release_unheld(store); });
    if (!failure.empty() && shortage_ == kLeaseIsOnItsWay && !stop.stop_requested())
      spdlog::warn("this host cannot lease more ports: {}", failure);
    shortage_ = failure.empty() ? kLeaseIsOnItsWay : failure;
    asked_.wait_for(lock, stop, kBetweenBalances, [&] { return is_asked_ && failure.empty(); });
  }
}

void PortLeases::balance(Store& store, ServiceId service) {
  std::vector<ServicePort> spare = spare_ports(service);
  const auto is_of_service = [&](const auto& claim) { return claim.first.service == service; };
  const size_t in_use = std::ranges::count_if(claims_, is_of_service);
  const size_t wanted =
      std::clamp(in_use / kInUseForEachSpare, kSmallestBlock, 2 * kMaxPortsInAClaim) + lacking_[service];
  for (; spare.size() > 3 * wanted; spare.pop_back()) give_up(spare.back());
  if (spare.size() >= wanted) return;
  release_unheld(store);
  try {
    lease(store, choose_free(store, service, std::min(wanted, kMaxPortsInAClaim)));
  } catch (const Refused&) {  // Another host has been quicker.
    free_.erase(service);
    release_unheld(store);
    lease(store, choose_free(store, service, std::min(wanted, kMaxPortsInAClaim)));
  }
  is_asked_ = true;  // That may not be enough.
}

// Each host begins at another place, so that they seldom meet.
std::vector<ServicePort> PortLeases::choose_free(Store& store, ServiceId service, size_t count) {
  std::vector<uint16_t>& free = free_[service];
  const auto is_no_use = [&](uint16_t port) {
    return has({service, port}) || claims_.contains({service, port}) || !fits({service, port});
  };
  while (!free.empty() && is_no_use(free.back())) free.pop_back();
  if (free.empty()) {
    free = unlocked(mutex_, [&, config = config_] {
      std::set<ServicePort> taken;
      for (const PortClash& clash : port_clashes(*config)) taken.insert(clash.port);
      const etcd::Txn reading = etcd::Txn().read_names_under(store.keys().claims()).large();
      for (const etcd::Entry& entry : store.client().run(reading).entries)
        taken.insert(store.keys().meaning_of(entry.key).claimed);
      std::vector<uint16_t> others;
      for (uint16_t port = UINT16_MAX; port > 0; --port) {
        if (has_port(config->settings.services.at(service), port) && !taken.contains({service, port}))
          others.push_back(port);
      }
      return others;
    });
    std::ranges::rotate(free, free.begin() + randombytes_uniform(static_cast<uint32_t>(free.size())));
  }
  std::vector<ServicePort> chosen;
  for (; chosen.size() < count && !free.empty(); free.pop_back()) {
    if (!is_no_use(free.back())) chosen.push_back({service, free.back()});
  }
  if (!chosen.empty()) return chosen;
  end_lapsed_claims(service);
  throw std::runtime_error(
      fmt::format("every port of service {:?} is taken", config_->settings.services.at(service).name));
}

// They may still have players, so they make way only for servers that wait, oldest first. Their ports are
// free once the book has ended their flows.
void PortLeases::end_lapsed_claims(ServiceId service) {
  if (Clock::now() - asked_at_[service] > kBetweenBalances) return;
  std::vector<HeldClaim*> lapsed;
  size_t coming = spare_ports(service).size() + rested_ports(claims_, service, Clock::now()).size();
  for (auto& [port, held] : claims_) {
    if (port.service != service || !held.is_dormant || has(port)) continue;
    if (held.has_lapsed()) lapsed.push_back(&held);
    coming += !held.has_lapsed() && !held.is_leased ? 1 : 0;
  }
  std::ranges::sort(lapsed, {}, &HeldClaim::ends);
  for (HeldClaim* held : lapsed) {
    if (coming++ >= lacking_[service]) break;
    held->ends = HeldClaim::kEnded;
    held->is_leased = false;  // It has had its rest.
  }
}

// A lease is in the file before it is in etcd, so that it is never left there.
void PortLeases::lease(Store& store, const std::vector<ServicePort>& ports) {
  for (const ServicePort port : ports) leases_[port] = {};
  save();
  const EtcdRevision written = unlocked(mutex_, [&] { return store.lease_ports(self_, ports); });
  // Nobody gets them until the file says that they are held.
  for (const ServicePort port : ports) leases_[port] = {true, written, Clock::time_point::max()};
  absl::Cleanup undo = [&] { std::ranges::for_each(ports, std::bind_front(&PortLeases::give_up, this)); };
  save();
  std::move(undo).Cancel();
  for (const ServicePort port : ports) leases_[port].written_at = Clock::now();
}

void PortLeases::release_unheld(Store& store) {
  std::vector<ServicePort> ports;
  for (const auto& [port, lease] : leases_) {
    if (!lease.is_held) ports.push_back(port);
  }
  if (ports.empty()) return;
  save();
  unlocked(mutex_, [&] { store.release_ports(self_, ports); });
  save(ports);  // Or the next agent would release them again, though a server may have claimed one.
  for (const ServicePort port : ports) leases_.erase(port);
}

void PortLeases::load() {
  std::ifstream file(latest_of(path_));
  try {
    const nlohmann::json stored = file.is_open() ? nlohmann::json::parse(file) : nlohmann::json::object();
    if (stored.value("host", NodeId::kNone) != self_.host) return;
    for (const nlohmann::json& row : stored.at("leases")) {
      const ServicePort port{row.at(0), row.at(1)};
      leases_[port] = {row.at(2) && (fits(port) || claims_.contains(port)), row.at(3)};
      if (fits(port)) lacking_[port.service] = 0;
    }
  } catch (const std::exception& error) {
    spdlog::warn("{}: {}", path_.string(), error.what());
  }
}

void PortLeases::save(const std::vector<ServicePort>& but) {
  nlohmann::json rows = nlohmann::json::array();
  for (const auto& [port, lease] : leases_) {
    if (!std::ranges::binary_search(but, port))
      rows.push_back({port.service, port.port, lease.is_held, lease.written});
  }
  unlocked(mutex_, [&] {
    const std::string text = nlohmann::json{{"host", self_.host}, {"leases", std::move(rows)}}.dump();
    replace_file(path_, text);
    replace_memory_copy(path_, text);
  });
}

}  // namespace ff
