// What a node's state machines are told about their own node.
#pragma once

#include "fabric/base/shortcuts.h"
#include "membership/mapping.h"
#include "membership/panels.h"
#include "membership/service_change.h"
#include "membership/site_set.h"
#include "packet/time.h"
#include "wire/keys.h"

namespace ff {

struct Settings {
  size_t sites = 0;  // The length of the list, which keeps removed sites. Peers::hear_of() lengthens it.
  std::vector<Service> services;  // By number. One that was removed leaves only its name.
  Keys keys;
  uint32_t shards = kShards;     // A power of two, the same on every node.
  size_t max_flows = 8'000'000;  // A forwarder's votes, or an agent's holds.
  size_t max_datagram = 1452;    // Records share a datagram up to this size; a larger record goes alone.
  bool bundle = true;            // Whether players' packets may share a datagram.
  // A node wakes, and sends datagrams that are not full, at most this often. 2 ms halved the CPU of a drill
  // with 96 agents, but so do the default rests. It is off since a moved packet waits about five times that
  // long. Turn it on if a large fabric's network queues for the number of datagrams: see journal/scale.md and
  // journal/rests.md.
  Duration batch{};
  bool nudge = true;               // Whether an agent undoes TCP's back-off after a gap.
  size_t small_fabric_nodes = 48;  // Up to here there are no lanes, and all nodes talk to each other.
  size_t crowd = 40'000;  // Clients of one forwarder: too many to give a case each, or to move on a guess.
  size_t storm_clients = 10'000;  // A home with so many clients of silent hosts saves work where it can.
  size_t siblings_for_grid = 16;  // A forwarder uses the grid while its mean flush has batches for so many.
  bool tests_replies = false;     // Whether it probes its way out. Its file turns this on with a TUN device.
  bool tests_last_resorts =
      false;                 // The exits outside `exit_sites`, whatever the last says. On with a TUN device.
  uint64_t random_seed = 0;  // Differs for every process.
  // A forwarder's UDP votes, which do not count against max_flows. With none, as many as that.
  std::optional<size_t> max_udp_flows;
  PanelTerms panels{};
  bool copies_are_unsaid = false;  // By the node's file.
  ShardMapping mapping{};          // Until the node has a membership.
  ServiceChange service_change{};
  // Unless empty, an agent's replies leave through forwarders in these sites, so that a host behind a source
  // check can serve. It is off since each reply then crosses one more machine. Turn it on in clouds and on
  // rented servers: see journal/replies-by-forwarder.md.
  SiteSet exit_sites{};
  Roll heard_roll{};    // The newest that the node has heard of, if any.
  Shortcuts forgone{};  // Only the simulator sets any.

  bool takes(Shortcut shortcut) const { return !forgone[static_cast<size_t>(shortcut)]; }

  PanelTerms founding_panels() const {
    return {copies_are_unsaid && sites > kMostCopiesByDefault ? kCopiesOfManySites : panels.copies,
            panels.central};
  }

  // For verdicts, and for being in touch. Votes and lookups count by Seats::panel().
  Roll roll() const { return heard_roll.sites.empty() ? Roll{SiteSet::first(sites)} : heard_roll; }
  // Of those on the roll.
  template <typename Test>
  size_t count_sites(Test test) const {
    return roll().sites.count(test);
  }
  // On the roll or off it.
  template <typename Test>
  bool any_site(Test test) const {
    return SiteSet::first(sites).count(test) > 0;
  }
};

// One of an agent's game servers.
struct LocalBackend {
  ServiceId service = 0;
  uint32_t weight = 100;
  bool accepting = true;  // Neither draining nor failing its health check.
  std::vector<uint16_t> claimed_ports;
  bool failing = false;  // Its health check.
  // That has failed ever since this process's first try, and so perhaps for long.
  bool has_only_failed = false;
  // Its service has gone, or another backend now stands for its server. It gets only its own claims' players.
  bool is_former = false;
  std::vector<Endpoint> targets{};
  std::vector<uint16_t> targeted_ports{};  // Those whose claims, live or lapsed, have targets of their own.
  // When the operator did so, which may be before this process began.
  Time drained_at = Time::max();
  Time weightless_at = Time::max();
};

}  // namespace ff
