// Once etcd says that a site is not wanted, the stewards take its votes and its place on the roll by
// themselves. Its nodes stay registered, since they may still serve players. This follows the removal, and
// retires them when they serve none. It keeps nothing in etcd, so any later command can take over.
#pragma once

#include "control/operate/survey.h"

namespace ff {

class SiteRemoval {
 public:
  enum class Stage : uint8_t { kBusy, kDraining, kDone };  // Only a drain may take long.
  struct Progress {
    Stage stage = Stage::kBusy;
    std::string obstacle;
  };

  SiteRemoval(Operator& operations, Surveyor& surveyor, SiteId site, bool is_forced = false)
      : operations_(operations), surveyor_(surveyor), site_(site), is_forced_(is_forced) {}

  // Call it until it is done. It throws if the site has been added again.
  Progress advance();

 private:
  Progress follow_players(const Survey& survey);

  Operator& operations_;
  Surveyor& surveyor_;
  SiteId site_;
  bool is_forced_;
  std::optional<uint64_t> packets_;  // That its forwarders have had from players.
  std::optional<Time> idle_since_;
};

}  // namespace ff
