// A vote may name a host that has neither a registration nor a tombstone. Either the host was forgotten, or
// our etcd was restored from a snapshot that lacks it. So unless this process has seen the tombstone go, the
// host is dead only once the homes have been asked for a while, and none of them hears it.
#pragma once

#include <map>

#include "fabric/base/timing.h"
#include "membership/ids.h"

namespace ff {

class MissingHosts {
 public:
  // The first call for a host begins the asking.
  bool is_dead(NodeId host) {
    Inquiry& inquiry = inquiries_[host];
    inquiry.beats_unused = 0;
    return inquiry.unanswered >= kQuestions;
  }
  void on_tombstone_gone(NodeId host) { inquiries_[host] = {.unanswered = kQuestions}; }
  void on_heard_by_a_home(NodeId host) {
    if (const auto found = inquiries_.find(host); found != inquiries_.end()) found->second.unanswered = 0;
  }

  // Called once a beat.
  template <typename Ask>
  void ask_again(Ask ask) {
    std::erase_if(inquiries_, [](const auto& one) { return one.second.beats_unused > kLinger / kBeat; });
    for (auto& [host, inquiry] : inquiries_) {
      ++inquiry.beats_unused;
      if (inquiry.unanswered >= kQuestions) continue;
      ++inquiry.unanswered;
      ask(host);
    }
  }

 private:
  // A home stops answering at its own suspicion, so the host gets as long as any other.
  static constexpr int kQuestions = kTroubleAtVerdict / kBeat + 1;

  struct Inquiry {
    int unanswered = 0;
    int beats_unused = 0;
  };

  std::map<NodeId, Inquiry> inquiries_;
};

}  // namespace ff
