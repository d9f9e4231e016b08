// A container that is stopped, or loses its link, tells nobody. Linux goes on sending to it for up to a
// minute, and the next container may get its address. So each target is asked twice a second whether it is
// there, and is known again by its hardware address and by its device.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <mutex>

#include "io/bpf_object.h"
#include "io/clock.h"
#include "io/neighbour_calls.h"
#include "io/netlink.h"
#include "kernel/host_maps.h"
#include "state/record_file.h"

namespace ff {

struct TargetNews {
  enum class Kind : uint8_t { kAnswers, kSilent, kGone, kOnlyLink };
  static constexpr uint32_t kLinkIsDown = INT32_MAX;  // No device has this number.

  Kind kind;
  IpAddress address;
  std::chrono::steady_clock::time_point last_seen;
  uint32_t device;
  uint32_t link;  // The host's end of it, or 0.
};

class TargetWatch {
 public:
  using Addresses = absl::flat_hash_set<IpAddress>;

  TargetWatch(const std::filesystem::path& state_dir, const BpfObject& programs)
      : file_(state_dir / "target-stations"),
        sources_(programs.map<uint32_t, bpf::LinkSources>("link_sources_map")) {}

  // For the thread that watches them.
  void look();

  // The others are for the packet thread. Before this one nothing is watched, and after it the news has the
  // containers that went while no agent ran. It returns their addresses.
  Addresses start(const Addresses& addresses);
  void watch(Addresses addresses);
  // A claim vouches for it, so its silence so far does not count.
  void expect(const IpAddress& address);
  // Players have been answered there, by a container whose hardware address ends so.
  void recall(const IpAddress& address, uint32_t station);
  void ask_soon(const IpAddress& address);
  // True once after one of these has given look() something to do.
  bool take_hurry() { return std::exchange(is_in_hurry_, false); }
  std::vector<TargetNews> take_news();
  // Every target has been asked since then, and the news has the answers that came at once.
  Time asked_since() const { return asked_since_; }
  // Nothing leads any more to the containers that the news has called gone, so the file may forget them.
  void note_ends_taken();
  // For containers that have gone, once nothing is sent to them. Linux would keep such a packet for the next.
  void forget_neighbours(std::span<const TargetNews> gone);
  void require_written() const { file_.require_written(); }

 private:
  // What has shown that some container has an address. Version 0.5.1 asked in another way, and wrote kFound.
  enum class Sign : uint8_t { kNone, kFound, kAnswer };
  // Who has an address. It is saved for the next agent.
  struct Station {
    IpAddress address;
    uint32_t device = 0;  // On whose link it is, if it is on one.
    uint32_t link = 0;    // See GuestLink. It may have none.
    HardwareAddress hardware_address{};
    bool is_known = false;  // Those two are.
    Sign sign = Sign::kNone;
    GuestDevice macvlan{};  // One with no link may have this.
  };
  struct Server {
    Station station;
    IpAddress sender{};  // The host's own address, from which it is asked.
    Time asked_at{};
    Time answered_at{};
    Time silent_since{};
    std::chrono::steady_clock::time_point seen_at{};
    uint64_t received = 0;  // By its link.
    uint32_t unanswered = 0;
    bool has_rival = false;
    bool is_link_down = false;
    std::optional<TargetNews::Kind> told{};
  };

  struct Recalled {
    uint32_t station = 0;
    std::chrono::steady_clock::time_point at;
  };

  void take_wishes();
  std::optional<Recalled> take_recalled(const IpAddress& address);
  std::vector<TargetNews> take_to_forget();
  void on_answer(Sign sign, const NeighbourAnswer& answer);
  void introduce_host(const NeighbourCalls& calls, const std::map<unsigned, Device>& devices);
  bool identify(Server& server, const HardwareAddress& heard);
  unsigned find_link(const Station& station, const HardwareAddress& hardware_address);
  GuestDevice find_macvlan(const HardwareAddress& hardware_address);
  bool has_lost_device(const Station& station);
  void judge(Server& server, Time now);
  void take_entry_for_answer(const Server& server);
  bool still_sends(Server& server);
  bool has_moved(const Server& server) const;
  bool answers_elsewhere(const Server& server) const;
  void ask(Server& server, const std::map<unsigned, Device>& devices, const Addresses& own, Time now);
  void note_gone(Server& server);
  void tell(Server& server, TargetNews::Kind kind);
  void save();

  RecordFile<Station> file_;
  BpfMap<uint32_t, bpf::LinkSources> sources_;
  Netlink netlink_;
  std::optional<NeighbourCalls> calls_;
  absl::flat_hash_map<IpAddress, Server> servers_;
  std::optional<std::multimap<HardwareAddress, GuestDevice>> macvlans_;  // For one look.
  std::vector<Server> returned_;  // They have answered after missing a question.
  bool is_saved_ = true;
  bool is_in_hurry_ = false;
  std::atomic<bool> is_started_ = false;

  std::mutex mutex_;
  std::optional<Addresses> wanted_;
  Addresses expected_;
  Addresses due_;
  absl::flat_hash_map<IpAddress, Recalled> recalled_;
  std::vector<TargetNews> news_;
  std::vector<TargetNews> to_forget_;
  std::atomic<Time> asked_since_{};
  std::atomic<bool> has_news_ = false;
  std::atomic<bool> has_open_ends_ = false;
};

}  // namespace ff
