// What a drill's events do to the simulator's machines. Its counterpart for processes is lab/fleet/fleet.h.
#pragma once

#include "lab/drill/report.h"
#include "tests/twin/load.h"
#include "tests/twin/members.h"

namespace ff::lab::twin {

class Machines {
 public:
  Machines(sim::World& world, sim::Fleet& fleet, Network& network, Load& load, const Scenario& scenario,
           const Layout& layout);

  // Those that no event adds.
  void launch(Role role);
  bool are_ready() const;

  Event pin_down(Event event) const;
  void begin(const Event& event);
  void end(const Event& event);

  // What the nodes have counted, and what the operator could not do.
  void measure(Measurements& measured) const;

 private:
  sim::Process& process(size_t node) const { return *processes_.at(node); }
  sim::ForwarderProcess& forwarder(size_t node) const {
    return dynamic_cast<sim::ForwarderProcess&>(process(node));
  }
  sim::Host& host(size_t node) const { return dynamic_cast<sim::Host&>(process(node)); }
  bool is_host(size_t node) const { return layout_.nodes[node].role == Role::kAgent; }

  void add(size_t node);
  void add_site(int site);
  void remove_site(SiteId site);
  void begin_at(size_t node, const Event& event);
  void end_at(size_t node, const Event& event);
  void cut_paths(size_t node, const Event& event);
  void stop_in_order(size_t node);
  void change_backend(size_t node, size_t backend, std::optional<uint32_t> weight);  // With none, it drains.
  bool retire_if_empty(SiteId site);
  void follow_catch_ups();
  // Tries `step` until it says that it is done.
  void keep_trying(std::function<bool()> step);
  // An operator's write, as soon as etcd can take it from this site.
  void write_from(SiteId site, std::function<void()> write);

  sim::World& world_;
  sim::Fleet& fleet_;
  Network& network_;
  Load& load_;
  const Topology& topology_;
  const Layout& layout_;
  Members members_;
  std::map<size_t, sim::Process*> processes_;  // By position in the layout.
  size_t writes_due_ = 0;
  std::vector<Duration> behind_for_;  // By forwarder, since its start. kCaughtUp once it has.
  Duration longest_catch_up_{};
};

}  // namespace ff::lab::twin
