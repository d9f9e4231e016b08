// A write that reaches etcd just after its leader has died is lost without a word. Copies that go by the
// clock may come a second after the election, and more of them would bury a busy cluster. So a client that is
// kept waiting asks its member for the term, which troubles no other member.
#pragma once

#include "control/etcd/gateway.h"

namespace ff::etcd {

class ElectionWatch {
 public:
  using Clock = std::chrono::steady_clock;

  ElectionWatch(HttpClient& http, const EtcdConfig& config, size_t endpoint);

  // True once for each new leader. To be called whenever `http` has run, and by due().
  bool new_leader();
  void rest_until(Clock::time_point end) { next_ = question_ ? next_ : std::max(next_, end); }
  Clock::time_point due() const { return question_ ? Clock::time_point::max() : next_; }

 private:
  HttpClient& http_;
  const EtcdConfig& config_;
  size_t endpoint_;
  std::unique_ptr<HttpClient::Request> question_;
  Clock::time_point next_;  // Or, with a question under way, when that was due.
  std::string term_;
};

}  // namespace ff::etcd
