// What each event does to the fleet's processes, disks and etcd. Events compose because every effect is a
// count: a process runs again only when the last reason for its absence has ended.
#include <fmt/format.h>

#include <boost/uuid/random_generator.hpp>
#include <boost/uuid/uuid_io.hpp>

#include "control/operate/admin_client.h"
#include "control/registry/operator.h"
#include "lab/fleet/fleet.h"
#include "lab/fleet/text_file.h"

namespace ff::lab {
namespace {

constexpr Duration kOperatorPatience = 2s;

}  // namespace

std::vector<size_t> Fleet::members_in(int site) const {
  std::vector<size_t> members;
  for (size_t member = 0; member < etcd_.size(); ++member) {
    if (etcd_.site(member) == site) members.push_back(member);
  }
  return members;
}

Event Fleet::pin_down(Event event) const {
  if (event.member == kLeader) event.member = static_cast<int>(etcd_.leader().value_or(first_leader_));
  return event;
}

void Fleet::prepare_for(const Event& event) {
  switch (event.action) {
    case Action::kForwarderAdd:
    case Action::kBackendAdd:
      for (const size_t node : layout_.targets(event)) prepare(node);
      break;
    case Action::kSiteAdd:
      for (const size_t node : first_nodes_of(event.site)) prepare(node);
      break;
    case Action::kSiteDown:
    case Action::kForwarderCrash:
    case Action::kForwarderRestart:
    case Action::kAgentRestart:
    case Action::kBackendCrash:
      for (const size_t node : layout_.targets(event)) monitor_->hurry(node);
      break;
    default:
      break;
  }
}

void Fleet::begin(const Event& event) {
  network_.begin(event);
  const std::vector<size_t> targets = layout_.targets(event);
  switch (event.action) {
    case Action::kSiteDown:
      return power_down(event);
    case Action::kSiteUp:
      return power_up(event);
    case Action::kSitePause:
      return pause_site(event, true);
    case Action::kSiteDrain:
      return drain_site(event.site, 1);
    case Action::kSiteAdd:
      return add_site(event.site);
    case Action::kSetCopies:
      return set_copies(event.count);
    case Action::kSiteRemove:
      return remove_site(event.site);
    case Action::kForwarderCrash:
      switch_off(targets.at(0));
      if (event.disk == Disk::kEmpty) lose_ledger(targets.at(0));
      return;
    case Action::kBackendCrash:
      return switch_off(targets.at(0));
    case Action::kForwarderRestart:
      return processes_.hold(nodes_[targets.at(0)].process, SIGTERM);
    case Action::kAgentRestart:
      note_id(targets.at(0));
      stand_in_for_kernel(targets.at(0), false);
      return processes_.hold(nodes_[targets.at(0)].process);
    case Action::kStarve:
      note_id(targets.at(0));
      stand_in_for_kernel(targets.at(0), true);
      throttles_.emplace_back(event, Throttle(processes_, nodes_[targets.at(0)].process,
                                              from_ms(event.delay_ms), from_ms(event.run_ms)));
      return;
    case Action::kForwarderUpgrade:
    case Action::kAgentUpgrade:
      return processes_.succeed(nodes_[targets.at(0)].process, "--take-over");
    case Action::kForwarderPause:
      return freeze(targets.at(0), true);
    case Action::kForwarderAdd:
    case Action::kBackendAdd:
      if (targets.empty()) throw std::runtime_error("the layout has no room for another node in that site");
      for (const size_t node : targets) {
        prepare(node);
        switch_on(node);
      }
      return;
    case Action::kBackendDrain:
    case Action::kBackendWeight:
      return change_backend(event);
    case Action::kBackendClaim:
      return claim_port(event);
    case Action::kControlCrash:
      return processes_.hold(etcd_.process(event.member));
    case Action::kPathCut:
      for (const size_t peer : layout_.targets({.site = event.peer})) {
        const NodePlace& place = layout_.nodes[peer];
        if (place.role == Role::kForwarder &&
            (event.peer_forwarder == kAll || event.peer_forwarder == place.number))
          network_.break_path(event, layout_.nodes[targets.at(0)].wan_address, place.wan_address);
      }
      return;
    case Action::kClockStep:
      return clocks_.at(event.site).step(from_ms(event.by_ms));
    default:
      return;  // It concerns only the network or the players.
  }
}

void Fleet::end(const Event& event) {
  network_.end(event);
  const std::vector<size_t> targets = layout_.targets(event);
  switch (event.action) {
    case Action::kSitePause:
      return pause_site(event, false);
    case Action::kSiteDrain:
      return drain_site(event.site, -1);
    case Action::kForwarderCrash:
    case Action::kBackendCrash:
      return switch_on(targets.at(0));
    case Action::kForwarderRestart:
    case Action::kAgentRestart:
      stand_in_for_kernel(targets.at(0), true);
      return processes_.release(nodes_[targets.at(0)].process);
    case Action::kStarve:
      throttles_.remove_if([&](const auto& throttle) { return throttle.first == event; });
      return;
    case Action::kForwarderPause:
      return freeze(targets.at(0), false);
    case Action::kControlCrash:
      return processes_.release(etcd_.process(event.member));
    default:
      return;
  }
}

void Fleet::renew_boot_id(size_t node) const {
  write_text(options_.folder / boot_id_file_of(layout_.nodes[node]), boost::uuids::random_generator()());
}

void Fleet::lose_ledger(size_t node) const {
  if (layout_.nodes[node].role == Role::kForwarder && is_here(node))
    remove_all(options_.folder / disk_of(layout_.nodes[node]));
}

void Fleet::switch_off(size_t node) {
  const Processes::Id process = nodes_[node].process;
  processes_.hold(process);
  if (++nodes_[node].outages > 1 || layout_.nodes[node].role != Role::kAgent) return;
  tell_host(node);
  if (!is_here(node)) return;
  processes_.hold(process);
  chores_->add("rebooting " + layout_.nodes[node].label(), [this, node, process] {
    renew_boot_id(node);
    // Longer than its game servers take no packets, so that they see every one from the new agent.
    std::this_thread::sleep_for(25ms);
    processes_.release(process);
  });
}

void Fleet::switch_on(size_t node) {
  if (--nodes_[node].outages == 0) tell_host(node);
  processes_.release(nodes_[node].process);
}

void Fleet::freeze(size_t node, bool frozen) {
  frozen ? processes_.pause(nodes_[node].process) : processes_.resume(nodes_[node].process);
  nodes_[node].freezes += frozen ? 1 : -1;
  if (nodes_[node].outages == 0) tell_host(node);
}

void Fleet::note_id(size_t node) {
  const nlohmann::json status = monitor_->reading(node).status;
  if (!status.is_null() && nodes_[node].outages == 0)
    nodes_[node].id = status.at("self").at("id").get<NodeId>();
}

// Emulated game servers have no kernel to tell the monitors that they live. The relay does so for an agent
// that should be running, and is short of CPU or slow to start.
void Fleet::stand_in_for_kernel(size_t node, bool answers) {
  if (options_.on_host || layout_.nodes[node].role != Role::kAgent) return;
  const bool runs = nodes_[node].outages == 0 && nodes_[node].freezes == 0;
  network_.answer_at(layout_.nodes[node].wan_address, answers && runs ? nodes_[node].id : NodeId::kNone);
}

void Fleet::tell_host(size_t node) {
  if (nodes_[node].outages > 0) nodes_[node].id = NodeId::kNone;
  stand_in_for_kernel(node, !processes_.is_gone(nodes_[node].process));
  if (!options_.on_host || layout_.nodes[node].role != Role::kAgent) return;
  const HostState powered = nodes_[node].freezes > 0 ? HostState::kFrozen : HostState::kOn;
  options_.on_host(layout_.nodes[node], nodes_[node].outages > 0 ? HostState::kOff : powered);
}

void Fleet::pause_site(const Event& event, bool paused) {
  for (const size_t node : layout_.targets(event)) freeze(node, paused);
  for (const size_t member : members_in(event.site)) {
    paused ? processes_.pause(etcd_.process(member)) : processes_.resume(etcd_.process(member));
  }
}

void Fleet::power_down(const Event& event) {
  for (const size_t node : layout_.targets(event)) switch_off(node);
  for (const size_t member : members_in(event.site)) processes_.hold(etcd_.process(member));
  dark_sites_.insert(event.site);
  drop_dark_members(event.site);
}

void Fleet::power_up(const Event& event) {
  dark_sites_.erase(event.site);
  std::vector<Processes::Id> held;  // Until their disks are ready.
  for (const size_t node : layout_.targets(event)) {
    lose_ledger(node);
    if (layout_.nodes[node].role == Role::kAgent) processes_.hold(held.emplace_back(nodes_[node].process));
    switch_on(node);
  }
  for (const size_t member : members_in(event.site)) {
    held.push_back(etcd_.process(member));
    if (event.disk != Disk::kKept) doubtful_[member] = true;
    // A member with an old disk gets its chance to rejoin; check() replaces it if it gives up.
    if (event.disk == Disk::kEmpty) {
      processes_.hold(etcd_.process(member));
      replace_member(member);
    }
  }
  chores_->add("disks of " + site_name(event.site), [this, event, held] { swap_disks(event, held); });
}

void Fleet::swap_disks(const Event& event, const std::vector<Processes::Id>& held) {
  if (!std::ranges::all_of(held, [&](Processes::Id id) { return processes_.is_gone(id); })) {
    throw std::runtime_error("a process has not ended yet");
  }
  for (const std::filesystem::path& disk :
       event.disk == Disk::kKept ? std::vector<std::filesystem::path>() : disks_of(event.site)) {
    remove_all(disk);
    const std::filesystem::path old = disk.string() + ".old";
    if (event.disk == Disk::kOld && exists(old)) {
      copy_disk(old, disk);
    } else {
      create_directory(disk);
    }
  }
  for (const Processes::Id id : held) processes_.release(id);
}

// The member is held, and is released when the cluster is ready for it.
void Fleet::replace_member(size_t member) {
  if (!etcd_.is_here(member)) return;
  chores_->add(fmt::format("replacing etcd member {}", member), [this, member] {
    if (!processes_.is_gone(etcd_.process(member))) throw std::runtime_error("it has not ended yet");
    etcd_.replace(member);
    processes_.release(etcd_.process(member));
  });
}

// The operator sits at the first machine.
void Fleet::drain_site(int site, int change) {
  if (options_.machine != 0) return;
  drains_[site] += change;
  chores_->add("draining " + site_name(site), [this, site, draining = drains_[site] > 0] {
    Operator(operator_config_, kOperatorPatience).set_site_draining(site_name(site), draining);
  });
}

void Fleet::claim_port(const Event& event) {
  const size_t node = layout_.targets(event).at(0);
  if (!is_here(node)) return;
  const std::string target =
      fmt::format("/claim?ports={}&backend={}&ttl_s=0", event.port, backend_name(event.backend));
  chores_->add(fmt::format("claiming port {}", event.port), [this, node, target] {
    AdminClient(operator_config_).post({layout_.nodes[node].admin, target});
  });
}

void Fleet::change_backend(const Event& event) {
  if (options_.machine != 0) return;
  const std::string site = site_name(event.site);
  const std::string host = layout_.nodes[layout_.targets(event).at(0)].name();
  const std::string backend = backend_name(event.backend);
  chores_->add(fmt::format("changing {}/{}/{}", site, host, backend), [=, this] {
    Operator person(operator_config_, kOperatorPatience);
    if (event.action == Action::kBackendDrain) {
      person.set_backend_draining(site, host, backend, true);
    } else {
      person.set_backend_weight(site, host, backend, event.weight);
    }
  });
}

}  // namespace ff::lab
