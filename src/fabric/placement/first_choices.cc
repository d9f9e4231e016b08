#include "fabric/placement/first_choices.h"

#include "fabric/cluster/affinity.h"
#include "fabric/placement/host_choice.h"

namespace ff {
namespace {

constexpr size_t kMaxChoices = 262144;
constexpr Duration kBetweenQuestions = 110ms;  // A lost one must not cost a far round trip.
constexpr Duration kChoiceLasts = kAnswerDue + kHandshakeOverAfter;

}  // namespace

// kNone if the address has none that takes new flows.
NodeId FirstChoices::host_in_force(const Key& address) const {
  const Choice* choice = choices_.find(address);
  for (const NodeId host : {residents_.host_of(address), choice != nullptr ? choice->host : NodeId::kNone}) {
    if (host != NodeId::kNone && node_.peers.accepts(host, service_of(address))) return host;
  }
  return NodeId::kNone;
}

FirstChoices::Choice* FirstChoices::record(const Key& address, NodeId host) {
  Choice* choice = choices_.find(address);
  if (host == NodeId::kNone || (choice == nullptr && choices_.size() == kMaxChoices)) return nullptr;
  if (choice == nullptr) choice = &choices_.add(address);
  choice->host = host;
  return choice;
}

void FirstChoices::on_place(Peer& from, const msg::Place& place) {
  const Asker asker{from.info.id, place};
  const Flow& flow = place.open.flow;
  const std::optional<Key> address = address_key(node_, flow);
  if (!address) return answer(asker, NodeId::kNone);
  // The runner may know a host that we have yet to read of, or that a claim has ended.
  const NodeId resident = residents_.host_of(*address);
  const bool stays =
      resident != NodeId::kNone && (node_.peers.accepts(resident, service_of(*address)) ||
                                    registered_at(resident) > node_.peers.membership()->revision);
  if (stays || place.open.named != NodeId::kNone || claimant_of(node_, flow) != NodeId::kNone)
    return answer(asker, resident);

  Choice* choice = choices_.find(*address);
  if (choice != nullptr && !choice->askers.empty()) return choice->askers.push_back(asker);
  if (const NodeId chosen = host_in_force(*address); chosen != NodeId::kNone) return answer(asker, chosen);
  choice = record(*address, choose_host(node_, node_.hasher.key(flow), place.ingress, NodeId::kNone,
                                        [&](NodeId host) { return node_.peers.may_be_retired(host); }));
  if (choice == nullptr) return answer(asker, resident);
  choice->askers.push_back(asker);
  choice->flow = flow;
  choice->since = node_.now();
  choice->unaware = ~SiteSet::only(node_.self.site);
  follow_hosts();
  ask_arbiters(*choice);
}

void FirstChoices::follow_hosts() {
  const Membership* membership = node_.peers.membership();
  if (membership == nullptr || std::exchange(followed_, membership->revision) == membership->revision) return;
  for (size_t site = 0; site < membership->sites.size(); ++site) {
    const auto& hosts = membership->sites[site].hosts;
    if (std::exchange(hosts_[site], hosts) != hosts) hosts_changed_at_ = membership->revision;
  }
}

bool FirstChoices::has_one_arbiter(const Key& address) const {
  return node_.settings.services[service_of(address)].placement == Placement::kNearest;
}

// The other sites whose homes may have chosen otherwise, and have not answered.
SiteSet FirstChoices::arbiters(const Choice& choice) const {
  const ShardId shard = choice.key.shard;
  const NodeId only = has_one_arbiter(choice.key) ? seats_.first_live_home(shard, shard) : NodeId::kNone;
  return (choice.unaware & SiteSet::first(node_.settings.sites)).where([&](SiteId site) {
    if (!seats_.alive(shard, site)) return false;
    return has_one_arbiter(choice.key) ? seats_.holder(shard, site) == only
                                       : node_.peers.site(site).view.known < hosts_changed_at_;
  });
}

// A live arbiter that does not answer may have chosen another host, so the askers' clients must try again.
void FirstChoices::ask_arbiters(Choice& choice) {
  if (node_.now() - choice.since >= kDeadline) return choices_.erase(choice);
  const SiteSet asked = arbiters(choice);
  if (asked.empty()) return settle(choice);
  seats_.send(choice.key.shard, msg::Settle{choice.id, choice.flow, choice.host, /*is_final=*/false}, ~asked);
  const Duration patience = patience_for(node_.peers.site(asked.lowest()).round_trip);
  choices_.schedule(choice, node_.now() + std::min(patience, kBetweenQuestions));
}

void FirstChoices::on_settle(Peer& from, const msg::Settle& request) {
  const std::optional<Key> address = address_key(node_, request.flow);
  if (Choice* open = address && request.is_final ? choices_.find(*address) : nullptr;
      open != nullptr && !open->askers.empty())
    take(*open, request.host);
  const NodeId earlier = address ? host_in_force(*address) : request.host;
  if (address && earlier == NodeId::kNone) {
    if (Choice* choice = record(*address, request.host)) settle(*choice);
  }
  transport_.send(from, msg::Settled{request.id, earlier != NodeId::kNone ? earlier : request.host});
}

void FirstChoices::on_settled(const Peer& from, const msg::Settled& settled) {
  Choice* choice = choices_.find(settled.id);
  if (choice == nullptr) return;
  choice->unaware.remove(from.info.site);
  if (choice->askers.empty()) return;
  if (settled.host == choice->host && !has_one_arbiter(choice->key) && !arbiters(*choice).empty()) return;
  take(*choice, settled.host);
  choice->unaware.remove(from.info.site);
}

void FirstChoices::take(Choice& choice, NodeId host) {
  if (node_.peers.accepts(host, service_of(choice.key))) choice.host = host;
  settle(choice);
}

void FirstChoices::settle(Choice& choice) {
  choice.since = node_.now();
  choice.unaware = choice.askers.empty() ? SiteSet{} : ~SiteSet::only(node_.self.site);
  tell_other_homes(choice);
  for (const Asker& asker : std::exchange(choice.askers, {})) answer(asker, choice.host);
}

void FirstChoices::tell_other_homes(Choice& choice) {
  const Duration age = node_.now() - choice.since;
  if (age >= kChoiceLasts) return choices_.erase(choice);
  const ShardId shard = choice.key.shard;
  choice.unaware = (choice.unaware & SiteSet::first(node_.settings.sites)).where([&](SiteId site) {
    return seats_.health(shard, site) != Health::kDead;
  });
  if (choice.unaware.empty() || age >= kDeadline || (age > Duration{} && !load_.may_resend()))
    return choices_.schedule(choice, choice.since + kChoiceLasts);
  seats_.send(shard, msg::Settle{choice.id, choice.flow, choice.host, /*is_final=*/true}, ~choice.unaware);
  choices_.schedule(choice, node_.now() + kBetweenQuestions);
}

void FirstChoices::answer(const Asker& asker, NodeId host) {
  transport_.send(asker.runner, msg::Placed{asker.place.open, asker.place.ingress, host});
}

Time FirstChoices::tick() {
  follow_hosts();
  return choices_.run(node_.now(), [this](Choice& choice) {
    choice.askers.empty() ? tell_other_homes(choice) : ask_arbiters(choice);
  });
}

void FirstChoices::serialize(Archive& archive) {
  choices_.serialize(archive, [&](Choice& choice) {
    archive(choice.host, choice.flow, choice.since, choice.unaware, choice.askers);
  });
}

}  // namespace ff
