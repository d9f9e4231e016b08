// Checks of the game servers themselves, on the background thread.
#pragma once

#include <functional>
#include <memory>

#include "control/background.h"
#include "control/config/config.h"

namespace ff {

// Runs until it is destroyed, which must happen on the background thread or after that has stopped.
class HealthCheck {
 public:
  // `on_verdict` gets the first result at once, and after that each change that `fall` or `rise` confirm.
  using OnVerdict = std::function<void(bool healthy, const std::string& reason)>;

  HealthCheck(Background& background, const CheckConfig& config, OnVerdict on_verdict);
  ~HealthCheck();

 private:
  struct State;
  std::shared_ptr<State> state_;
};

}  // namespace ff
