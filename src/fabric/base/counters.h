// What a node counts: one counter for each cause of a drop, a refusal and a reset. They are one list,
// since most are counted in several folders.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "membership/ids.h"

namespace ff {

class Archive;

// X(enumerator, family, cause). A family with causes is one metric with a `cause` label.
#define FF_COUNTERS(X)                                                \
  X(kPlayerPackets, "player_packets", "")                             \
  X(kTunnelled, "tunnelled_packets", "")                              \
  X(kDelivered, "delivered_packets", "")                              \
  X(kReplies, "reply_packets", "")                                    \
  X(kRelayedReplies, "relayed_replies", "")                           \
  X(kKernelPackets, "kernel_packets", "")                             \
  X(kAdmitted, "admitted_packets", "")                                \
  X(kOpened, "opened_connections", "")                                \
  X(kRegionOwn, "mapped_openings", "own_site")                        \
  X(kRegionOther, "mapped_openings", "other_site")                    \
  X(kRegionUnknown, "mapped_openings", "unknown_network")             \
  X(kRelayed, "relayed_datagrams", "")                                \
  X(kDropStray, "dropped_packets", "stray")                           \
  X(kDropOutOfWindow, "dropped_packets", "out_of_window")             \
  X(kDropTruncated, "dropped_packets", "truncated")                   \
  X(kDropMalformed, "dropped_packets", "malformed")                   \
  X(kDropUnsupported, "dropped_packets", "unsupported")               \
  X(kDropNoService, "dropped_packets", "no_service")                  \
  X(kDropTooOld, "dropped_packets", "too_old")                        \
  X(kDropBacklogFull, "dropped_packets", "backlog_full")              \
  X(kDropLookupsFull, "dropped_packets", "lookups_full")              \
  X(kDropNoRoom, "dropped_packets", "no_room")                        \
  X(kDropFlood, "dropped_packets", "flood")                           \
  X(kDropUnknownTuple, "dropped_packets", "unknown_tuple")            \
  X(kDropNoRoute, "dropped_packets", "no_route")                      \
  X(kDropCutOff, "dropped_packets", "cut_off")                        \
  X(kDropLimited, "dropped_packets", "limited")                       \
  X(kDropBlocked, "dropped_packets", "blocked")                       \
  X(kDropGateShut, "dropped_packets", "gate_shut")                    \
  X(kDropRejectedAdmit, "dropped_packets", "rejected_admit")          \
  X(kDatagramTruncated, "dropped_datagrams", "truncated")             \
  X(kDatagramUnknownVersion, "dropped_datagrams", "unknown_version")  \
  X(kDatagramUnauthenticated, "dropped_datagrams", "unauthenticated") \
  X(kDatagramMalformed, "dropped_datagrams", "malformed")             \
  X(kDatagramMisaddressed, "dropped_datagrams", "misaddressed")       \
  X(kDatagramRetiredSender, "dropped_datagrams", "retired_sender")    \
  X(kDatagramReplayed, "dropped_datagrams", "replayed")               \
  X(kDatagramInboxFull, "dropped_datagrams", "inbox_full")            \
  X(kDeferredSyns, "deferred_syns", "")                               \
  X(kShedProposals, "shed_proposals", "")                             \
  X(kSocketDropFabric, "socket_drops", "fabric")                      \
  X(kSocketDropLink, "socket_drops", "link")                          \
  X(kRefusedNoService, "refused_connections", "no_service")           \
  X(kRefusedNoBackend, "refused_connections", "no_backend")           \
  X(kRefusedUnclaimed, "refused_connections", "unclaimed")            \
  X(kRefusedTableFull, "refused_connections", "table_full")           \
  X(kRefusedConflict, "refused_connections", "conflict")              \
  X(kRefusedDeadHost, "refused_connections", "dead_host")             \
  X(kRefusedBusy, "refused_connections", "busy")                      \
  X(kRefusedTimeout, "refused_connections", "timeout")                \
  X(kRefusedLimited, "refused_connections", "limited")                \
  X(kRefusedBlocked, "refused_connections", "blocked")                \
  X(kRefusedBackstop, "refused_connections", "backstop")              \
  X(kRefusedUnanswered, "refused_connections", "unanswered")          \
  X(kResetDead, "reset_connections", "dead")                          \
  X(kResetGone, "reset_connections", "gone")                          \
  X(kResetCut, "reset_connections", "cut")                            \
  X(kResetVanishedClient, "reset_connections", "vanished_client")     \
  X(kResetHostRetired, "reset_connections", "host_retired")           \
  X(kResetUnanswered, "reset_connections", "unanswered")              \
  X(kResetReleased, "reset_connections", "released")                  \
  X(kEndedClosedPort, "ended_connections", "closed_port")             \
  X(kEndedServerReset, "ended_connections", "server_reset")           \
  X(kLookupLocal, "lookups", "local")                                 \
  X(kLookupWitnesses, "lookups", "witnesses")                         \
  X(kLookupWide, "lookups", "wide")                                   \
  X(kPassedToHostsSite, "passed_packets", "to_hosts_site")            \
  X(kPassedToEverySite, "passed_packets", "to_every_site")            \
  X(kPassedBeforeRegistering, "passed_packets", "before_registering") \
  X(kPassedOverdue, "passed_packets", "round_overdue")                \
  X(kRoundStarted, "rounds", "started")                               \
  X(kRoundCollected, "rounds", "collected")                           \
  X(kRoundDirect, "rounds", "direct")                                 \
  X(kRoundSwitched, "rounds", "switched")                             \
  X(kRoundReconfigured, "rounds", "reconfigured")                     \
  X(kProbeDyingHost, "probes", "dying_host")                          \
  X(kProbeStranded, "probes", "stranded")                             \
  X(kProbeKeepalive, "probes", "keepalive")                           \
  X(kProbeHalfOpen, "probes", "half_open")                            \
  X(kProbeShutWindow, "probes", "shut_window")                        \
  X(kProbeCanary, "probes", "canary")                                 \
  X(kProbeYoungClient, "probes", "young_client")                      \
  X(kProbeAddressProof, "probes", "address_proof")                    \
  X(kNudges, "nudges", "")                                            \
  X(kEarlySacks, "early_sacks", "sent")                               \
  X(kNeedlessAnswers, "early_sacks", "needless")                      \
  X(kVoteReleased, "freed_votes", "released")                         \
  X(kVoteForgotten, "freed_votes", "forgotten")                       \
  X(kTransferCatchUp, "transfers", "catch_up")                        \
  X(kTransferRebuild, "transfers", "rebuild")                         \
  X(kTransferRefresh, "transfers", "refresh")                         \
  X(kAudits, "audits", "")

enum class Counter : uint8_t {
#define FF_ENUMERATOR(enumerator, family, cause) enumerator,
  FF_COUNTERS(FF_ENUMERATOR)
#undef FF_ENUMERATOR
};

struct CounterName {
  std::string_view family;
  std::string_view cause;

  bool operator==(const CounterName&) const = default;
};

inline constexpr std::array kCounterNames{
#define FF_NAME(enumerator, family, cause) CounterName{family, cause},
    FF_COUNTERS(FF_NAME)
#undef FF_NAME
};

struct Counters {
  std::array<uint64_t, kCounterNames.size()> values{};
  // Parts of those values, for the connections that were reset, refused or ended.
  std::map<std::pair<ServiceId, Counter>, uint64_t> by_service;

  void add(Counter counter, uint64_t count = 1) { values[static_cast<size_t>(counter)] += count; }
  void add(std::optional<ServiceId> service, Counter counter, uint64_t count = 1) {
    add(counter, count);
    if (service) by_service[{*service, counter}] += count;
  }
  void add(const Counters& other) {
    for (const auto& [which, count] : other.by_service) by_service[which] += count;
    for (size_t index = 0; index < values.size(); ++index) values[index] += other.values[index];
  }
  uint64_t operator[](Counter counter) const { return values[static_cast<size_t>(counter)]; }
  void serialize(Archive& archive);
};

// For each counter of the release that saves, this release's of the same name, if it has one.
std::vector<std::optional<Counter>> carry_counter_names(Archive& archive);

}  // namespace ff
