// A claim waits for etcd and for every forwarder, and two hosts may race for its port. So for a service whose
// unclaimed ports are refused, a host claims blocks of ports ahead, and gives them to its servers by itself.
// To etcd and the forwarders, a leased port is an ordinary claim.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "control/claim_file.h"
#include "control/registry/store.h"

namespace ff {

// It shares its book's mutex, which every caller holds. Its own thread waits for etcd and the disk.
class PortLeases {
 public:
  PortLeases(const std::shared_ptr<const Config>& config, ClaimRecord self, std::mutex& mutex,
             HeldClaims& claims);

  // Once the book has its file.
  void start();
  bool has(ServicePort port) const { return leases_.contains(port); }
  // And is not giving it up.
  bool holds(ServicePort port) const { return has(port) && leases_.at(port).is_held; }
  std::vector<ServicePort> spare_ports(ServiceId service) const;
  // Up to `count` ports that the forwarders lead here, and that have no claim. From then on it keeps some
  // spare.
  std::vector<ServicePort> find_spare(ServiceId service, size_t count, ClaimsRead read);
  // Its last try for more has failed.
  bool is_short() const;
  // Why there are too few.
  const std::string& shortage() const { return shortage_; }
  void give_up(ServicePort port);
  void keep_only(const std::vector<ServicePort>& sorted);
  void note(ClaimsRead read);

 private:
  using Clock = HeldClaim::Clock;
  struct Lease {
    bool is_held = false;  // Or etcd may or may not have it.
    EtcdRevision written = EtcdRevision::kNone;
    Clock::time_point written_at{};
  };

  void run(const std::stop_token& stop);
  // Gives up the spare ports that their services no longer lease.
  void follow_services();
  // etcd may have lost their write, and would then be rebuilt without it.
  void give_up_unread();
  bool fits(ServicePort port) const;
  void balance(Store& store, ServiceId service);
  std::vector<ServicePort> choose_free(Store& store, ServiceId service, size_t count);
  void end_lapsed_claims(ServiceId service);
  void lease(Store& store, const std::vector<ServicePort>& ports);
  void release_unheld(Store& store);
  void load();
  void save(const std::vector<ServicePort>& but = {});

  const std::shared_ptr<const Config>& config_;
  const ClaimRecord self_;
  const std::filesystem::path path_ = config_->agent.state_dir / "leases.json";
  std::mutex& mutex_;
  HeldClaims& claims_;
  std::map<ServicePort, Lease> leases_;
  std::map<ServiceId, size_t> lacking_;  // How many servers wait, for each service that has been asked for.
  std::map<ServiceId, std::vector<uint16_t>> free_;  // As etcd last had them.
  std::map<ServiceId, Clock::time_point> asked_at_;
  EtcdRevision read_ = EtcdRevision::kNone;
  std::string shortage_;
  std::condition_variable_any asked_;
  bool is_asked_ = false;
  std::jthread worker_;
};

}  // namespace ff
