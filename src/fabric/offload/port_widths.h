// One member of a bundle of links may lose only long packets, which are too few to show in PortLosses. So
// each source port that carries flows to a host is also tried with a tunnel of the greatest length.
#pragma once

#include "packet/time.h"
#include "wire/tunnel.h"

namespace ff {

class PortWidths {
 public:
  // `lossy` ones have lost a tunnel in this round.
  void on_used(PortSet ports, PortSet lossy, Time now) {
    if (now - renewed_at_ >= kProofLasts) {
      renewed_at_ = now;
      proven_ = 0;
      wanted_ |= narrow_;
    }
    wanted_ |= (ports & ~proven_) | lossy;
  }
  void on_heard(PortSet ports) {
    unheard_ &= ~ports;
    narrow_ &= ~ports;
    proven_ |= ports;
  }

  // Those that are to be tried now. Port 0 is the control: the transport deals with its own path.
  PortSet due(Time now) {
    if (now < due_at_) return 0;
    if ((unheard_ & 1) != 0) unheard_ = 0;
    if (tries_ >= kTries) narrow_ |= std::exchange(unheard_, 0);
    const PortSet ports = unheard_ != 0 ? unheard_ : wanted_ & ~1;
    return ports != 0 ? ports | 1 : 0;
  }
  void on_tried(PortSet ports, Time answers_due) {
    tries_ = std::exchange(unheard_, ports) != 0 ? tries_ + 1 : 1;
    wanted_ &= ~ports;
    due_at_ = answers_due;
  }

  PortSet narrow() const { return narrow_; }

 private:
  static constexpr Duration kProofLasts = 5s;
  static constexpr int kTries = 3;

  PortSet wanted_ = 0;
  PortSet unheard_ = 0;
  PortSet proven_ = 0;
  PortSet narrow_ = 0;
  int tries_ = 0;
  Time due_at_{};
  Time renewed_at_{};
};

}  // namespace ff
