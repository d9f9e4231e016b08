#include "control/registry/node_writes.h"

#include <sodium.h>

#include <algorithm>

#include "io/clock.h"
#include "wire/channel.h"

namespace ff {
namespace {

constexpr Duration kUpgradePause = 5s;
constexpr Duration kBetweenLeases = 1s;
constexpr size_t kMaxQueuedChanges = 1024;

// Of two changes with the same subject, only the later matters.
std::pair<size_t, uint32_t> subject_of(const MembershipChange& change) {
  const auto name = []<typename Change>(const Change& one) {
    if constexpr (std::is_same_v<Change, Reseat>) {
      return uint32_t{one.site};
    } else if constexpr (std::is_same_v<Change, DealPanels> || std::is_same_v<Change, ChangeRoll> ||
                         std::is_same_v<Change, AdvanceMove>) {
      return uint32_t{0};
    } else {
      return static_cast<uint32_t>(one.host);
    }
  };
  return {change.index(), std::visit(name, change)};
}

}  // namespace

NodeWrites::NodeWrites(const Config& config, std::string key, std::function<void(Time)> on_lease)
    : key_(std::move(key)),
      on_lease_(std::move(on_lease)),
      backends_(config.backends),
      services_(config.settings.services),
      registration_{config.node, advertised_admin(config), 0, backend_records(config.backends), false,
                    kWireVersion},
      keys_(names_of(config.settings.keys)),
      told_keys_(keys_) {
  registration_.ledger = config.ledger;
  registration_.exit_sites = config.settings.exit_sites;
  // Not the configuration's seed: one process may register more than once.
  randombytes_buf(&registration_.nonce, sizeof registration_.nonce);
}

Registration NodeWrites::registration() const {
  const std::lock_guard lock(mutex_);
  return registration_;
}

KeyNames NodeWrites::keys() const {
  const std::lock_guard lock(mutex_);
  return keys_;
}

bool NodeWrites::has_keys_of(const FabricRecord& fabric) const {
  const std::lock_guard lock(mutex_);
  return fabric.admits(keys_) || fabric.admits(told_keys_);
}

void NodeWrites::on_snapshot(NodeId id, std::shared_ptr<const Membership> membership, bool is_claimed) {
  const std::lock_guard lock(mutex_);
  id_ = id;
  membership_.swap(membership);
  claimed_ = is_claimed;
  changed_.notify_all();
}

void NodeWrites::write_next(Store& store, const Follower& follower, Clock::time_point until,
                            const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  const auto has_work = [&] {
    // While the watch is broken, whatever answers may not be this fabric's etcd.
    return membership_ && follower.following() &&
           (leaving_ != left_ || registration_changed_ || claimed_ || has_keys_to_write() ||
            has_lease_to_write() || !queue_.empty() || answer_);
  };
  if (!changed_.wait_until(lock, stop, until, has_work)) return;
  const NodeId id = id_;
  const std::shared_ptr<const Membership> membership = membership_;
  if (leaving_ != left_) {
    lock.unlock();
    store.retire(key_, id, Store::Leaving::kForGood, /*has_stopped=*/true);
    lock.lock();
    left_ = true;
    changed_.notify_all();
  } else if (has_lease_to_write()) {
    write_lease(store, lock);
  } else if (std::exchange(claimed_, false) || registration_changed_) {
    registration_changed_ = true;  // Until the write has succeeded.
    Registration registration = registration_;
    registration.node.id = id;
    const std::string wanted = encode(registration_);
    lock.unlock();
    store.update_registration(key_, registration);
    lock.lock();
    registration_changed_ = encode(registration_) != wanted;
  } else if (has_keys_to_write()) {
    write_keys(store, follower, lock);
  } else if (answer_ && queue_.empty()) {
    const ServiceAnswer answer = *answer_;
    lock.unlock();
    write_answer(store, answer);
    lock.lock();
    if (answer_->version == answer.version) answer_.reset();
  } else {
    const Queued next = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    // With other keys it hears nobody, and takes them all for dead.
    if (!has_keys_of(follower.fabric())) return;
    if (Clock::now() - next.at < kChangeLasts) store.carry_out(next.change, *membership);
  }
}

void NodeWrites::write_keys(Store& store, const Follower& follower, std::unique_lock<std::mutex>& lock) {
  const KeyNames before = told_keys_;
  const KeyNames keys = keys_;
  const bool confirmed = keys_confirmed_;
  lock.unlock();
  const FabricRecord known = follower.fabric();
  if (keys != before) store.add_keys(before, keys);
  const bool is_known =
      keys == before && known.wire_version == kWireVersion && known.keys == std::vector(1, keys);
  const bool is_done = confirmed && ((is_known && !store.owes_removals()) || store.confirm_keys(keys));
  lock.lock();
  told_keys_ = keys;
  if (is_done && keys_ == keys) keys_confirmed_ = false;
  if (confirmed && !is_done) confirm_after_ = Clock::now() + kUpgradePause;
}

bool NodeWrites::has_keys_to_write() const {
  return keys_ != told_keys_ || (keys_confirmed_ && Clock::now() >= confirm_after_);
}

void NodeWrites::write_lease(Store& store, std::unique_lock<std::mutex>& lock) {
  const bool held = lease_need_ == LeaseNeed::kRenew;
  const NodeId id = id_;
  const Time asked_at = clock_now();
  lock.unlock();
  store.client().recheck_cluster();
  const bool is_done = store.set_lease(key_, id, held);
  lock.lock();
  lease_after_ = Clock::now() + kBetweenLeases;
  if (!is_done || !held) return;
  lock.unlock();
  on_lease_(asked_at);
}

bool NodeWrites::has_lease_to_write() const {
  if (lease_need_ == LeaseNeed::kNoChange || Clock::now() < lease_after_) return false;
  return lease_need_ == LeaseNeed::kRenew ||
         std::ranges::any_of(*membership_->sites[registration_.node.site].hosts, [&](const HostRecord& host) {
           return host.node.id == id_ && host.lease.is_held();
         });
}

void NodeWrites::set_lease_need(LeaseNeed need) {
  const std::lock_guard lock(mutex_);
  lease_need_ = need;
  changed_.notify_all();
}

void NodeWrites::change(const MembershipChange& change) {
  const std::lock_guard lock(mutex_);
  const auto queued =
      std::ranges::find(queue_, subject_of(change), [](const Queued& one) { return subject_of(one.change); });
  const Queued fresh{change, Clock::now()};
  if (queued != queue_.end()) {
    *queued = fresh;
  } else if (std::holds_alternative<Reseat>(change)) {
    queue_.push_front(fresh);  // Connections may be waiting for it.
  } else if (queue_.size() < kMaxQueuedChanges) {
    queue_.push_back(fresh);
  }
  changed_.notify_all();
}

void NodeWrites::renew_registration() {
  const std::lock_guard lock(mutex_);
  registration_changed_ = true;
  changed_.notify_all();
}

void NodeWrites::set_backends(const std::vector<BackendConfig>& backends) {
  const std::lock_guard lock(mutex_);
  backends_ = backends;
  list_backends();
  registration_changed_ = true;
  changed_.notify_all();
}

bool NodeWrites::set_services(const std::vector<Service>& services) {
  const std::lock_guard lock(mutex_);
  const std::string before = encode(registration_);
  services_ = services;
  list_backends();
  return encode(registration_) != before;
}

void NodeWrites::list_backends() {
  find_services_of(backends_, services_);
  registration_.backends = backend_records(backends_);
}

void NodeWrites::answer(const ServiceAnswer& answer) {
  const std::lock_guard lock(mutex_);
  answer_ = answer;
  changed_.notify_all();
}

void NodeWrites::set_keys(const Keys& keys) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(keys_, names_of(keys)) != names_of(keys)) keys_confirmed_ = false;
  changed_.notify_all();
}

void NodeWrites::confirm_keys(const Keys& keys) {
  const std::lock_guard lock(mutex_);
  if (keys_ == names_of(keys)) keys_confirmed_ = true;
  changed_.notify_all();
}

bool NodeWrites::retire(Duration patience) {
  std::unique_lock lock(mutex_);
  leaving_ = true;
  changed_.notify_all();
  return changed_.wait_for(lock, patience, [this] { return left_; });
}

}  // namespace ff
