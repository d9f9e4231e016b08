// An agent's claims on its disk, so that they outlive its process.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <chrono>
#include <filesystem>
#include <map>
#include <mutex>
#include <optional>

#include "control/claim_request.h"
#include "io/descriptor.h"

namespace ff {

struct HeldClaim {
  using Clock = std::chrono::steady_clock;
  static constexpr Clock::time_point kEnded{};  // Its server has left.
  static constexpr Clock::time_point kLapsed = kEnded + Clock::duration{1};
  static constexpr uint64_t kUnknownServer = 1;

  Claimant claimant;
  uint32_t ttl_s = 0;
  Clock::time_point ends = kEnded;
  Clock::time_point kept_until = kEnded;  // By a request that is under way, or whose outcome is not known.
  bool confirmed = false;                 // etcd has granted it, so it may have players.
  bool checked = true;                    // Or only an earlier process has seen it in etcd.
  bool is_doubted = false;                // That process may have released it, with no room to note that.
  bool is_at_gate = true;                 // With its last change.
  bool has_intent = false;                // A request that was not granted may have left the port in etcd.
  bool is_dormant = false;  // It has lapsed and left etcd, and is kept only to notice its server's end.
  EtcdRevision unread = EtcdRevision::kNone;  // Its write, until the forwarders are known to have read that.
  bool is_read_late = false;                  // So etcd may have been rebuilt without that write.
  Targets targets{};
  bool is_shared = false;  // Other owners' claims that say so too may have those targets.
  Clock::time_point targeted_at{};
  Clock::time_point target_repeated_at{};  // By a renewal, which may be the next container's.
  Clock::time_point vanished_after{};      // If its target's end has ended it: when that was last seen.
  bool is_leased = false;  // Its port is one of the host's leases, and stays in etcd when it ends.
  std::optional<Clock::time_point> rests_since{};  // Once such a claim has ended: see port_rests.h.
  // Tells its server from others. It stays through renewals, new targets, and that server's claim after a
  // lapse.
  uint64_t server = kUnknownServer;
  // When each process's own renewals run out. One in a container shows its end in no other way.
  std::map<ServerProcess, Clock::time_point> terms{};

  // No server has had it. It only reminds the book to take the port out of etcd.
  bool is_blank() const { return !confirmed && ends == kEnded; }
  bool is_live() const { return ends != kEnded && std::max(ends, kept_until) > Clock::now(); }
  bool is_in_force() const { return confirmed && !is_doubted && is_live(); }
  // Its server may still run, and have players.
  bool has_lapsed() const { return ends != kEnded && !is_live(); }
  static Clock::time_point term_of(uint32_t seconds) {
    return seconds == 0 ? Clock::time_point::max() : Clock::now() + std::chrono::seconds(seconds);
  }
  Clock::time_point full_term() const { return term_of(ttl_s); }
  void renew() { ends = full_term(), kept_until = kEnded; }
  // Its server could not renew it while the agent stood still, but may have done so since.
  void make_up_for(Clock::time_point began, Clock::duration stall) {
    for (auto& [process, term] : terms) {
      if (term > began && term != Clock::time_point::max()) term += stall;
    }
    for (Clock::time_point* until : {&ends, &kept_until}) {
      if (*until > began && *until != Clock::time_point::max())
        *until = std::min(*until + stall, full_term());
    }
  }
  void lapse() {
    if (is_live()) ends = kLapsed, kept_until = kEnded;
  }
};
using HeldClaims = std::map<ServicePort, HeldClaim>;

using PortsByBackend = std::map<uint16_t, std::vector<uint16_t>>;
// What the gate needs to know of the claims.
struct ClaimedPorts {
  bool operator==(const ClaimedPorts&) const = default;

  PortsByBackend all;
  PortsByBackend ended;          // Those with no target whose servers have left. All of their flows end.
  ClaimedTargets ended_targets;  // Of all that have ended.
  ClaimedTargets targets;
  uint64_t version = 0;
};
ClaimedPorts ports_of(const HeldClaims& claims);

// Whether the forwarders count as having read a claim that was written so long ago. A site that
// is this late costs its players a second round, since the other sites' homes put it right.
inline bool is_read_by_enough(EtcdRevision written, ClaimsRead read, HeldClaim::Clock::duration waited) {
  constexpr Duration kWaitForEverySite = 700ms;
  return written <= (waited < kWaitForEverySite ? read.by_all : read.by_quorum) && !read.none.covers(written);
}

auto unlocked(std::mutex& mutex, auto wait) {
  mutex.unlock();
  const absl::Cleanup relock = [&] { mutex.lock(); };
  return wait();
}

// Every process gets the same.
uint64_t hash_of_text(std::string_view text);

class ClaimFile {
 public:
  ClaimFile(const std::filesystem::path& state_dir, NodeId host);

  // False while another process writes the file, as in a handover.
  bool try_to_own();
  // The servers could not renew while the agent was away, so each live claim gets its whole time again.
  HeldClaims load();
  // The last load() could not read all of it.
  bool is_damaged() const { return is_damaged_; }
  void save(const HeldClaims& claims) const;
  // Makes load() doubt every claim, until the next save(). It needs no room on the disk, and never throws.
  void doubt() const;

 private:
  std::filesystem::path path_;
  std::filesystem::path doubted_path_;
  std::filesystem::path spare_path_;
  std::filesystem::path lock_path_;
  NodeId host_;
  std::optional<Descriptor> lock_;
  bool is_damaged_ = false;
};

}  // namespace ff
