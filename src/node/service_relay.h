// A node is ready for new services only when its machine's network is. This hands each version to the link,
// and the link's outcome to the state machine and the control plane. The link gets the keys with them.
#pragma once

#include "control/control_plane.h"
#include "node/links.h"

namespace ff {

class ServiceRelay {
 public:
  // At each pass. True if the network has just got the latest services.
  bool tick(ControlPlane& control, Link& link, LiveServices& services) {
    const Settings& settings = control.config().settings;
    link.set_keys(settings.keys);
    const std::pair latest(settings.service_change.version, services.lists());
    if (std::exchange(given_, latest) != latest) {
      link.set_services(settings);
      obstacle_.reset();
    }
    const bool was_waiting = !obstacle_;
    if (was_waiting) obstacle_ = link.obstacle_to_services();
    if (!obstacle_) return false;
    if (obstacle_->empty()) services.note_network(settings.service_change.version);
    control.note(services, *obstacle_);
    return was_waiting;
  }

 private:
  std::optional<std::pair<EtcdRevision, uint32_t>> given_;
  std::optional<std::string> obstacle_;
};

}  // namespace ff
