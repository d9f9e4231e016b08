#include "host/tcx_hooks.h"

#include <algorithm>

#include "host/filter_hooks.h"

namespace ff {
namespace {

std::vector<uint32_t> ids_in(const TcxList& list) { return list.read().value_or(std::vector<uint32_t>{}); }

void remove_from(unsigned index, const std::set<uint32_t>& ids) {
  for (const TcHook hook : kTcHooks) {
    for (const uint32_t id : ids) TcxList{index, hook}.remove(id);
  }
}

}  // namespace

TcxHooks::TcxHooks(const BpfObject& programs) : programs_(programs) {
  for (const TcHook hook : kTcHooks) {
    const int program = programs.program(program_at(hook));
    own_[hook] = bpf_id_of(program);
    programs.map<uint32_t, int>("jumps_map").put(hook == TcHook::kIngress ? 1 : 0, program);
  }
}

bool TcxHooks::look(unsigned tun) {
  constexpr unsigned kLoopback = 1;
  if (!TcxList{kLoopback}.read()) return false;
  found_.clear();
  held_ = netlink_.list_held_programs(tun);
  is_starting_ = std::exchange(tun_, tun) == 0;
  if (is_starting_) earlier_ = held_;
  for (const auto& [hook, id] : own_) {
    if (held_.insert(id).second) netlink_.hold_program(tun, programs_.program(program_at(hook)), id);
  }
  return true;
}

bool TcxHooks::is_ours(uint32_t id) {
  // A successor may have come since we looked.
  if (!held_.contains(id)) held_.merge(netlink_.list_held_programs(tun_));
  return held_.contains(id) && !earlier_.contains(id);
}

TcxHooks::Found TcxHooks::find(unsigned index) {
  Found found;
  for (const TcHook hook : kTcHooks) {
    const std::vector<uint32_t> ids = ids_in({index, hook});
    found_.insert(ids.begin(), ids.end());
    found.are_ours_first &= !ids.empty() && is_ours(ids.front());
    for (const uint32_t id : ids)
      (is_ours(id) ? found.ours : earlier_.contains(id) ? found.earlier : found.others) = true;
    if (hook == TcHook::kIngress) found.ours_at_ingress = found.ours;
  }
  return found;
}

void TcxHooks::hook(unsigned index, TcHook hook) {
  const TcxList list{index, hook};
  const std::vector<uint32_t> ids = ids_in(list);
  if (!ids.empty() && is_ours(ids.front())) return;
  // Agents that fail as they start would fill the list.
  const size_t most_earlier = is_starting_ ? 1 : 4;
  size_t earlier = 0;
  for (const uint32_t id : ids) {
    if (earlier_.contains(id) && ++earlier > most_earlier) list.remove(id);
  }
  // A list takes a program only once, so another does its work while it moves.
  std::optional<Descriptor> deputy;
  for (const uint32_t id : ids) {
    if (!is_ours(id)) continue;
    if (!deputy)
      deputy = list.link_first(programs_.program(hook == TcHook::kIngress ? "for_arriving" : "for_leaving"));
    list.remove(id);
  }
  list.put_first(programs_.program(program_at(hook)));
}

void TcxHooks::remove_earlier(unsigned index) const { remove_from(index, earlier_); }

void TcxHooks::unhook(unsigned index) const { remove_from(index, held_); }

void TcxHooks::release_unused() {
  for (const uint32_t id : earlier_) {
    if (!found_.contains(id)) netlink_.release_program(tun_, id);
  }
  std::erase_if(earlier_, [&](uint32_t id) { return !found_.contains(id); });
}

void TcxHooks::remove_all(unsigned tun) {
  std::set<uint32_t> ids = Netlink().list_held_programs(tun);
  for (const auto& [index, device] : list_devices()) {
    // Root can also tell those whose TUN device has gone.
    for (const TcHook hook : kTcHooks) {
      std::ranges::copy_if(ids_in({index, hook}), std::inserter(ids, ids.end()),
                           [&](uint32_t id) { return name_of_program(id) == program_at(hook); });
    }
    remove_from(index, ids);
  }
}

}  // namespace ff
