// The program that sends hosts' replies on in a forwarder's kernel. Most fabrics never need it, so it is
// loaded when the first host asks. The forwarders of one process share it.
#pragma once

#include <future>

#include "fabric/replies/reply_relay.h"

namespace ff {

class KernelExit {
 public:
  KernelExit(const IpAddress& own, std::string tun, bool is_allowed)
      : own_(own), tun_(std::move(tun)), due_(is_allowed ? Time{} : Time::max()) {}

  // Call it at every tick. While the kernel refuses the program, hosts send sealed datagrams.
  void serve(ReplyRelay& relay, NodeId id, Time now);
  // Null until the program serves this forwarder.
  Handling* handling() const { return handling_; }

 private:
  struct Loaded;

  static std::shared_ptr<Loaded> load(const IpAddress& own, const std::string& tun);

  IpAddress own_;
  std::string tun_;
  Time due_;
  std::shared_ptr<Loaded> loaded_;
  uint32_t lanes_ = 0;
  Handling* handling_ = nullptr;
  std::optional<ExitKeys> given_;
  std::string refusal_;
  std::future<std::shared_ptr<Loaded>> work_;
};

}  // namespace ff
