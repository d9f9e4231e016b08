#include "host/match_tags.h"

#include <algorithm>

#include "membership/server_id.h"

namespace ff {
namespace {

// Every match's end retires the common tag, which must not use up the others.
constexpr unsigned kFirstOwnTag = 160;

}  // namespace

void MatchTags::load() {
  for (const Port& port : file_.read()) ports_[port.port] = port;
}

bool MatchTags::refuses(ServicePort port, uint8_t tag) const {
  const auto found = refused_.find(port);
  return found != refused_.end() && found->second[tag];
}

void MatchTags::note_claim(Port& port, const ClaimedTarget& claim) const {
  port.has_target = claim.targets.empty() ? 0 : 1;
  if (claim.server == port.server) return;
  port.pass_to(claim.server);
  // Its server may have asked before it claimed.
  if (common_ != 0 && !port.retired()[common_]) port.given.set(common_);
}

void MatchTags::follow(const NamedTargets& named, Clock::time_point now) {
  for (const auto& [number, claim] : named.of_claims) ports_.try_emplace(number, Port{number});
  refused_.clear();
  bool has_changed = !file_.is_whole();
  for (auto& [number, port] : ports_) {
    const Port before = port;
    const auto claim = named.of_claims.find(number);
    port.is_claimed = claim != named.of_claims.end() ? 1 : 0;
    if (std::chrono::abs(now - port.aged_at) >= kRefusedFor) {  // A reboot sets the clock back.
      port.older = std::exchange(port.newer, {});
      port.aged_at = now;
    }
    if (port.is_claimed != 0) {
      note_claim(port, claim->second);
    } else if (named.of_ended_claims.contains(number)) {
      port.pass_to(0);
    }
    // A lapsed claim's port no longer leads to its target.
    const Tags tags = port.retired() | (port.is_claimed == 0 && port.has_target != 0 ? port.given : Tags{});
    if (tags.any()) refused_.emplace_hint(refused_.end(), number, tags);
    has_changed |= port != before && (before.given | before.retired() | port.given).any();
  }
  std::erase_if(ports_, [](const auto& one) {
    return one.second.is_claimed == 0 && (one.second.given | one.second.retired()).none();
  });
  if (has_changed) save();
}

uint8_t MatchTags::give(uint64_t server) {
  const auto is_its = [&](const auto& one) { return one.second.server == server; };
  const bool is_known = std::ranges::any_of(ports_, is_its);
  Tags taken;
  Tags held;
  std::vector<Port*> own;
  for (auto& [number, port] : ports_) {
    if (is_known && port.server != server) continue;
    taken |= port.retired();
    if (!is_known && port.is_claimed == 0) {
      taken |= port.has_target != 0 ? port.given : Tags{};
      continue;
    }
    held |= port.given;
    own.push_back(&port);
  }
  const unsigned first = is_known ? kFirstOwnTag : kFirstMatchTag;
  const unsigned count = (is_known ? UINT8_MAX + 1 : kFirstOwnTag) - first;
  const uint64_t start = is_known ? server : std::max<unsigned>(common_, first) - first;
  uint8_t tag = 0;
  for (unsigned step = 0; step < count && !own.empty(); ++step) {
    const auto next = static_cast<uint8_t>(first + (start % count + step) % count);
    if (!taken[next] && (tag == 0 || (held[next] && !held[tag]))) tag = next;
  }
  if (!is_known) common_ = tag;
  if (tag == 0 || std::ranges::all_of(own, [&](const Port* port) { return port->given[tag]; })) return tag;
  for (Port* port : own) port->given.set(tag);
  save();
  return tag;
}

void MatchTags::save() {
  std::vector<Port> ports;
  for (const auto& [number, port] : ports_) {
    if ((port.given | port.retired()).any()) ports.push_back(port);
  }
  file_.replace(ports);
}

}  // namespace ff
