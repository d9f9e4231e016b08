// The services change while a node runs, and no two nodes read of a change at the same moment. This keeps a
// node's services, says what it must allow for meanwhile, and holds its part in the agreement on a change:
// see membership/service_change.h.
#pragma once

#include <set>

#include "fabric/base/clocks.h"
#include "fabric/base/settings.h"
#include "fabric/base/timing.h"
#include "membership/service_harms.h"

namespace ff {

class LiveServices {
 public:
  // What only a host can say or do.
  struct Host {
    ServiceHarms::Redirects redirects;
    std::function<void(const ServiceHarms&)> suffer;  // Just before a change comes into force.
  };

  LiveServices(Settings& settings, const Clocks& clocks) : settings_(settings), clocks_(clocks) { review(); }

  void set_host(Host host) { host_ = std::move(host); }
  void set(const std::vector<Service>& services, const ServiceChange& change) {
    if (services != settings_.services) {
      ++lists_;
      in_force_at_ = clocks_.awake();
      if (host_.suffer && change.is_applied && change.version != EtcdRevision::kNone)
        host_.suffer(ServiceHarms(settings_.services, services));
    }
    settings_.services = services;
    settings_.service_change = change;
    review();
  }
  // It rises whenever the services in force change.
  uint32_t lists() const { return lists_; }

  std::optional<ServiceId> find(const Flow& flow) const { return in_force_.find(flow); }
  // The datagrams of some service name their servers.
  bool have_ids() const { return have_ids_; }
  // Those of the services and none, each once and the longest last.
  const std::vector<Duration>& graces() const { return graces_; }
  Duration grace_of(const Flow& flow) const {
    const std::optional<ServiceId> service = graces_.size() > 1 ? find(flow) : std::nullopt;
    return service ? settings_.services[*service].grace : Duration{};
  }
  bool has_address(const IpAddress& address) const { return in_force_.has(address); }
  // The flow is of no service here, but a node that has read further in etcd may have opened it.
  bool may_be_served_elsewhere(const Flow& flow) const {
    return proposed_.find(flow) || (newest_ > change().version && has_address(flow.service.address));
  }
  // For a gate's new connection. Its forwarder may know already that the proposal has come into force.
  std::optional<ServiceId> admitting(const Flow& flow) const {
    const std::optional<ServiceId> now = find(flow);
    if (change().proposed.empty()) return now;
    if (now) return change().step == ProposalStep::kClosing && would_end(flow) ? std::nullopt : now;
    const std::optional<ServiceId> next = proposed_.find(flow);
    const bool is_same = next && *next < settings_.services.size() &&
                         settings_.services[*next].name == change().proposed[*next].name;
    return is_same ? next : std::nullopt;
  }
  // A host that has missed a change goes by the earlier timeouts, and sends errors for so long.
  bool timeouts_are_agreed() const { return has_outlasted_former_timeout(set_at_); }
  // A client here may still go by an earlier one. A mere proposal changes nothing in that.
  bool may_have_older_sessions() const { return !has_outlasted_former_timeout(in_force_at_); }

  // If the proposal came into force.
  bool would_end(const Flow& flow) const { return harms_ && harms_->to_flow(flow, host_.redirects); }
  bool would_end(ServicePort claim) const { return harms_ && harms_->to_claim(claim); }

  // The machine's network has the addresses of that version.
  void note_network(EtcdRevision version) { network_ = version; }
  // The node has looked for connections that would end. `objection` is empty if it has found none, and
  // absent if it cannot tell yet.
  void note_search(std::optional<std::string> objection) { objection_ = std::move(objection); }
  bool may_end_connections() const { return may_end_connections_; }
  bool awaits_search() const { return may_end_connections_ && !objection_; }
  std::string objection() const { return objection_.value_or(""); }
  // The version that this node is ready for, if any.
  EtcdRevision ready() const {
    const bool is_ready = network_ == change().version && (!may_end_connections_ || objection_ == "");
    return is_ready ? network_ : EtcdRevision::kNone;
  }

  // From a monitor: the version that every living node is ready for, and the newest that any has read.
  void hear(EtcdRevision ready, EtcdRevision newest) {
    all_ready_ = ready;
    newest_ = std::max(newest_, newest);
  }
  bool all_are_ready() const { return ready() != EtcdRevision::kNone && all_ready_ == ready(); }

 private:
  const ServiceChange& change() const { return settings_.service_change; }
  bool has_outlasted_former_timeout(Time since) const {
    return change().former_udp_timeout == Duration{} ||
           clocks_.awake() - since > change().former_udp_timeout + kLinger + kMargin;
  }
  void review() {
    in_force_ = ServiceIndex(settings_.services);
    proposed_ = ServiceIndex(change().proposed);
    harms_.reset();
    if (!change().proposed.empty()) harms_.emplace(settings_.services, change().proposed);
    may_end_connections_ = harms_ && change().step != ProposalStep::kForcing && harms_->may_reach_hosts();
    have_ids_ =
        std::ranges::any_of(settings_.services, [](const Service& one) { return one.id_place.length != 0; });
    std::set<Duration> graces{Duration{}};
    for (const Service& service : settings_.services) graces.insert(service.grace);
    graces_.assign(graces.begin(), graces.end());
    objection_.reset();
    set_at_ = clocks_.awake();
  }

  Settings& settings_;
  const Clocks& clocks_;
  ServiceIndex in_force_{settings_.services};
  ServiceIndex proposed_{change().proposed};
  std::optional<ServiceHarms> harms_;  // Of the proposal.
  Host host_;
  bool have_ids_ = false;
  std::vector<Duration> graces_;
  uint32_t lists_ = 0;
  Time set_at_{};
  Time in_force_at_ = clocks_.awake();
  bool may_end_connections_ = false;  // The proposal may, without the operator's consent.
  std::optional<std::string> objection_;
  EtcdRevision network_ = EtcdRevision::kNone;
  EtcdRevision all_ready_ = EtcdRevision::kNone;
  EtcdRevision newest_ = EtcdRevision::kNone;
};

}  // namespace ff
