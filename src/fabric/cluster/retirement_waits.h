// A silent host may only be cut off, and a retired one may still run or have packets on their way. So each
// step towards reusing its tuples follows a wait (rule 10). A steward times those waits here, and writes each
// step to etcd. A new steward goes on with the waits that the others have begun.
#pragma once

#include <map>

#include "fabric/node.h"

namespace ff {

class RetirementWaits {
 public:
  RetirementWaits(Node& node, ForwarderPorts& ports) : node_(node), ports_(ports) {}

  // This forwarder can no longer tell who is silent.
  void stop();
  void follow_roll();
  void follow_health();
  // It may have kept any host running until then.
  void note_voucher(Time heard_at) { vouched_at_ = std::max(vouched_at_, heard_at); }
  // Begins the waits of the hosts that have died or been retired since the last call.
  void advance();
  // Writes the steps whose waits are over. Call advance() first.
  void retire_and_forget(bool leads_fabric);
  void on_get_waits(Peer& from, const msg::GetWaits& question);
  void on_waits(const msg::Waits& answer);
  void serialize(Archive& archive) {
    archive(absences_, dismissals_, known_retired_since_, timed_roll_, vouched_at_);
  }

 private:
  struct Absence {
    Time since;
    Time last_seen_dead;
    Lease lease;  // As it was at first.
  };

  // Of a host that was retired, and may still run.
  struct Dismissal {
    Time untouched_since;
    SiteSet known_in;

    void serialize(Archive& archive) { archive(untouched_since, known_in); }
  };

  bool may_be_split() const;
  void end_absences();
  void time_absences();
  void time_dismissals();
  bool has_successor(const Retirement& retirement) const;
  void time_retirements();
  void ask_for_waits();
  // Returns how many writes that took.
  size_t retire_the_silent(Time now);

  Node& node_;
  ForwarderPorts& ports_;
  std::optional<Time> timing_since_;
  Revision timed_roll_ = Revision::kNone;
  uint64_t changes_seen_ = 0;
  Time vouched_at_{};  // On the awake clock, like the times in the next three.
  std::map<NodeId, Absence> absences_;
  std::map<NodeId, Dismissal> dismissals_;
  std::map<NodeId, Time> known_retired_since_;
};

}  // namespace ff
