// Says what the agent has to say about its pods: each thing once, and again if the API server did not take
// it.
#pragma once

#include "control/kubernetes/api.h"
#include "control/kubernetes/pod.h"

namespace ff::kubernetes {

class Writer {
 public:
  explicit Writer(Api& api) : api_(api) {}

  // They are sent one after another. They replace what was wanted for that pod before, but for an unseen
  // write to another object.
  void want(const std::string& pod, const std::vector<ApiWrite>& writes);
  void forget_all_but(const ObjectWatch::Objects& pods);
  // Call it after each run of the client.
  void advance(Time now);

 private:
  struct Wanted {
    ApiWrite write;
    Api::Call call{};
    Time due{};  // Time::max() once it is done.
    Duration pause{};
    bool was_refused = false;
    bool is_outdated = false;  // It is not sent again.
  };

  static void take_answer(Wanted& wanted, Time now);
  void send(Wanted& wanted);

  Api& api_;
  std::map<std::string, std::vector<Wanted>> wanted_;
};

}  // namespace ff::kubernetes
