// Slow motion: this program, its nodes and etcd all read one slowed clock, so that a few cores can stand for
// many, and the machine's stalls shrink. No node gets more than one CPU second in a slowed second.
#pragma once

#include "lab/fleet/clock_keeper.h"
#include "lab/fleet/processes.h"

namespace ff::lab {

class SlowMotion {
 public:
  // The first call starts the program again, with the same arguments and on the slowed clock, where it
  // returns. So nothing may have been read from a pipe. With no `factor`, the clock goes as fast as the
  // machine can follow. The slowed wall clock meets the real one now, or at the Unix time `meets_s`.
  SlowMotion(std::optional<double> factor, std::optional<int64_t> meets_s);

  std::optional<double> fixed_factor() const;

  // These make the command's process read the clock.
  void install_in_node(Command& command) const { install(command, kOneCoreVariable); }
  void install_in_etcd(Command& command) const { install(command, kGoProgramVariable); }
  // Throws unless etcd, which has started, does so.
  void check_etcd() const;

 private:
  void install(Command& command, const char* kind) const;

  std::string path_;
  SharedClock& clock_;
  ClockKeeper keeper_;
};

}  // namespace ff::lab
