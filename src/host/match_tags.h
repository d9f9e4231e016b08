// A backend's id would lead an ended match's phones to the next match on its port. So the id that a match
// gets has a tag in place of the backend's rank, and a port refuses the tags of its earlier servers for a
// while. This is the packet thread's.
#pragma once

#include <bitset>

#include "control/named_targets.h"
#include "state/record_file.h"

namespace ff {

class MatchTags {
 public:
  using Clock = std::chrono::steady_clock;
  static constexpr Clock::duration kRefusedFor = std::chrono::minutes(10);  // At least.

  explicit MatchTags(const std::filesystem::path& state_dir) : file_(state_dir / "match-tags") {}

  void load();
  void require_written() const { file_.require_written(); }
  void follow(const NamedTargets& named, Clock::time_point now);
  bool refuses_any() const { return !refused_.empty(); }
  bool refuses(ServicePort port, uint8_t tag) const;
  // For the server of these claims, or for any of the host's if it has none. 0 stands for the backend, and is
  // given if the host has no claims, or no tag is free.
  uint8_t give(uint64_t server);

 private:
  using Tags = std::bitset<UINT8_MAX + 1>;

  // As the file has it.
  struct Port {
    bool operator==(const Port&) const = default;
    Tags retired() const { return newer | older; }
    void pass_to(uint64_t next) {
      newer |= std::exchange(given, {});
      server = next;
    }

    ServicePort port;
    uint32_t unused = 0;
    uint64_t server = 0;  // Its last claimant, which may have been given these.
    Tags given;
    Tags newer;  // Of its earlier servers.
    Tags older;
    Clock::time_point aged_at{};
    uint32_t is_claimed = 0;
    uint32_t has_target = 0;
  };

  void note_claim(Port& port, const ClaimedTarget& claim) const;
  void save();

  RecordFile<Port> file_;
  std::map<ServicePort, Port> ports_;
  boost::container::flat_map<ServicePort, Tags> refused_;
  uint8_t common_ = 0;  // The last that was given to a caller with no claim of its own.
};

}  // namespace ff
