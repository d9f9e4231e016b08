// The packet thread hears of new services, but another thread keeps the machine's network, and may take a
// while over thousands of addresses. This passes the services one way, and the outcome the other.
#pragma once

#include <mutex>

#include "fabric/base/settings.h"

namespace ff {

struct MachineServices {
  static MachineServices of(const Settings& settings);
  std::vector<Service> both() const { return widened(in_force, proposed); }

  std::vector<Service> in_force;
  std::vector<Service> proposed;
  bool are_applied = false;  // And read from etcd, so that any other address is no longer wanted.
};

// Why the proposed addresses would harm this machine, or an empty string.
std::string obstacle_to(const MachineServices& services, unsigned tun);

class ServiceMailbox {
 public:
  // These two are for the packet thread.
  void post(MachineServices services);
  // Nothing until the network has the last that were posted. Then any obstacle to their proposal.
  std::optional<std::string> outcome() const;

  std::optional<MachineServices> take();
  void note_obstacle(std::string obstacle);
  void finish();

 private:
  mutable std::mutex mutex_;
  std::optional<MachineServices> posted_;
  std::string obstacle_;
  bool is_finished_ = false;
};

}  // namespace ff
