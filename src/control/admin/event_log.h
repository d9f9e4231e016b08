// What has lately changed around a node, found by comparing each status with the one before.
#pragma once

#include <deque>
#include <nlohmann/json.hpp>

#include "membership/membership.h"
#include "packet/time.h"

namespace ff {

class EventLog {
 public:
  void observe(const nlohmann::json& status, std::shared_ptr<const Membership> membership, Time now);
  // [{"age_s", "text"}], the newest first.
  nlohmann::json to_json(Time now) const;

 private:
  void add(std::string text);
  void compare_status(const nlohmann::json& status);
  void compare_members(const std::string& site, const SiteMembers& before, const SiteMembers& after);

  std::deque<std::pair<Time, std::string>> events_;
  Time now_;
  std::map<std::string, std::string> states_;  // By subject.
  std::shared_ptr<const Membership> membership_;
};

}  // namespace ff
