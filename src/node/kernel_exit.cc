#include "node/kernel_exit.h"

#include <net/if.h>
#include <spdlog/spdlog.h>

#include <atomic>

#include "io/bpf_object.h"
#include "io/devices.h"
#include "io/network_watch.h"

extern "C" const uint8_t ff_bpf_exit[], ff_bpf_exit_end[];

namespace ff {
namespace {

constexpr Duration kBetweenExitLoads = 10s;

}  // namespace

struct KernelExit::Loaded {
  Loaded(const IpAddress& own, const std::string& tun)
      : watch([this, own, tun] {
          hook_devices({own, if_nametoindex(tun.c_str())});
          return std::nullopt;
        }) {}

  // A filter stays when the process ends, and so carries the replies through a handover. It sends nothing on
  // once the last pass has run out.
  void hook_devices(const ExitMachine& machine) {
    programs.map<uint32_t, ExitMachine>("machine_map").put(0, machine);
    for (const auto& [index, device] : list_devices()) {
      if (index == machine.tun || !device.is_up || device.is_loopback) continue;
      const auto [known, is_new] = has_failed.try_emplace(index);
      if (!is_new && has_tc_filter(index, TcHook::kIngress, kExitFilterNumber)) continue;
      try {
        attach_tc(index, TcHook::kIngress, programs.program("relaying"), device.name, kExitFilterNumber);
      } catch (const std::runtime_error& error) {
        if (!std::exchange(known->second, true))
          spdlog::warn("replies pass through user space: {}", error.what());
      }
    }
  }

  Inheritance none;
  BpfObject programs{{ff_bpf_exit, ff_bpf_exit_end}, {}, none};
  SharedSlots<SlotHead> counts{programs.share<SlotsControl>("control_map").data(), {}};
  std::span<ReplyLanes> lanes = programs.share<ReplyLanes>("lanes_map");
  std::atomic<uint32_t> exits = 0;
  std::map<unsigned, bool> has_failed;  // By device. Any other may have a predecessor's program.
  NetworkWatch watch;
};

std::shared_ptr<KernelExit::Loaded> KernelExit::load(const IpAddress& own, const std::string& tun) {
  static std::mutex mutex;
  static std::weak_ptr<Loaded> of_process;
  const std::scoped_lock lock(mutex);
  std::shared_ptr<Loaded> loaded = of_process.lock();
  if (!loaded) of_process = loaded = std::make_shared<Loaded>(own, tun);
  return loaded;
}

void KernelExit::serve(ReplyRelay& relay, NodeId id, Time now) {
  if (now < due_) return;
  due_ = now + kBeat / 5;
  const std::optional<ExitKeys> keys = relay.keys_for_kernel();
  if (!keys) return;
  try {
    if (!loaded_ && !work_.valid()) work_ = std::async(std::launch::async, load, own_, tun_);
    if (!loaded_ && work_.wait_for(0s) == std::future_status::ready) loaded_ = work_.get();
    if (!loaded_) return;
    if (handling_ == nullptr) {
      lanes_ = loaded_->exits++ % ReplyLanes::kMostExits;
      handling_ = &loaded_->lanes[lanes_].handling;
    }
    if (given_ != keys) loaded_->programs.map<NodeId, ExitEntry>("keys_map").put(id, {*keys, lanes_});
    given_ = keys;
    relay.count_for_kernel(loaded_->counts.take_counts().to_client);
  } catch (const std::runtime_error& error) {
    if (std::exchange(refusal_, error.what()) != refusal_)
      spdlog::warn("replies pass through user space: {}", refusal_);
    due_ = now + kBetweenExitLoads;
  }
}

}  // namespace ff
