// Turns a scenario's events, with their repeats and random targets, into the plain list of what will happen.
// It depends on nothing but the scenario and its seed, so every machine of a drill finds the same list.
#pragma once

#include <random>
#include <span>

#include "lab/scenario/scenario.h"

namespace ff::lab {

// The site of each etcd member, which is the site of its own number. If the first site to lose power has none
// that way, it takes the last one.
std::vector<int> etcd_sites(const Scenario& scenario);

// Follows what exists and what is down, to tell which targets an event can apply to.
class Roster {
 public:
  explicit Roster(const Scenario& scenario);

  // The events that `event` stands for at its `at_ms`, which must not be before the last call's. Each names
  // one target by number, or etcd's leader; an addition names the first number that it adds. None if nothing
  // is left to apply it to. Throws InputError if it names a node that does not exist.
  std::vector<Event> resolve(const Event& event);

 private:
  struct Node {
    double down_until_ms = 0;
    double halted_until_ms = 0;  // A forwarder's pause, or the outage of a host's agent.
  };
  struct Backend {
    size_t host = 0;
    bool draining = false;
  };
  struct Site {
    bool down = false;
    bool spare = false;  // It is down too.
    bool removed = false;
    std::vector<Node> forwarders;
    std::vector<Node> hosts;
    std::vector<Backend> backends;
  };

  void add_backends(Site& site, int count) const;
  void check_exists(const Event& event) const;
  std::vector<Event> in_site(const Event& event, int site) const;
  std::vector<Event> among_members(const Event& event) const;
  bool applies(const Event& event, bool drawn) const;
  std::optional<bool> applies_by_standing(const Event& event, bool drawn) const;
  bool already_in_force(const Event& event) const;
  void record(Event& event);
  template <typename T>
  T draw(const std::vector<T>& candidates);

  std::string file_;
  int backends_per_host_;
  std::vector<int> etcd_sites_;
  std::vector<Site> sites_;
  std::vector<Node> members_;
  std::vector<Event> in_force_;
  std::mt19937_64 random_;
};

// In order of time; events at one time keep the file's order.
std::vector<Event> make_timeline(const Scenario& scenario);

// Such as "link_cut site=0 peer=3 for 2000 ms".
std::string describe(const Event& event);
// A line for each, which begins with its time.
std::string list_events(std::span<const Event> events);

}  // namespace ff::lab
