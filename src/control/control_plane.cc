#include "control/control_plane.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <numeric>
#include <set>

#include "control/admin/admin.h"
#include "control/admin/flow_log.h"
#include "control/claim_book.h"
#include "control/health_check.h"
#include "control/kubernetes/pod_claims.h"
#include "control/registry/block_file.h"
#include "control/registry/registry.h"
#include "control/services/local_backends.h"
#include "control/services/superseded_backends.h"
#include "fabric/base/timing.h"

namespace ff {
namespace {

using nlohmann::json;

// Long enough for the others to have missed a forwarder that they can no longer hear.
constexpr Duration kKeysProvenAfter = kDeadAfter + 2 * kLongestTrip;

// What the background thread has decided. It is replaced whole.
struct Local {
  std::shared_ptr<const Config> config;
  std::vector<bool> healthy;  // By backend. One that has a check is unhealthy until that first passes.
  std::string reload_refusal;
  std::optional<ClaimedPorts> claimed;  // Nothing until the book is open.
  std::set<size_t> unchecked;           // The backends whose first check since the start is under way.
  std::set<size_t> only_failed;         // Those that failed it, and have not passed since.
  bool is_cordoned = false;
};

json flow_json(const Forwarder& forwarder, const Flow& flow) {
  json votes = json::array();
  for (const VoteStatus& vote : forwarder.votes(flow))
    votes.push_back({{"host", vote.host}, {"routed", vote.routed}});
  return {{"shard", forwarder.shard_of(flow)}, {"votes", votes}};
}

json flow_json(const Agent& agent, const Flow& flow, const Config& config) {
  const std::optional<uint16_t> backend = agent.backend_of(flow);
  return {{"backend",
           backend && *backend < config.backends.size() ? json(config.backends[*backend].name) : json()}};
}

}  // namespace

struct ControlPlane::Parts {
  Parts(const Config& config, std::optional<NodeId> kept_id, std::function<void()> on_news,
        const Past* earlier)
      : kept(kept_id.has_value()),
        past(earlier != nullptr ? *earlier : no_past),
        wake(std::move(on_news)),
        decided{std::make_shared<Config>(config), std::vector<bool>(config.backends.size())},
        registry(config, kept_id, wake, past.idle_id, past.etcd_member) {
    for (size_t i = 0; i < config.backends.size(); ++i) {
      decided.healthy[i] = !config.backends[i].check;
      if (config.backends[i].check) decided.unchecked.insert(i);
    }
    decided.is_cordoned = config.follows_pods && kubernetes::PodClaims::was_cordoned(config);
    applied = published = std::make_shared<Local>(decided);
    config_in_force = decided.config;
    if (config.admin)
      admin.emplace(
          background, config, *config.admin, wake, [this] { return reload_process(); },
          config.role == Role::kAgent ? AdminServer::Handler(std::bind_front(&Parts::serve_claim, this))
                                      : nullptr,
          std::bind_front(&Registry::copy, &registry));
    background.post([this] { start_checks({}); });
    if (!kept) background.post([this] { follow_pods(nullptr); });
    background.start();
  }
  ~Parts() { background.stop(); }

  void open_claims(NodeId host) {
    if (claims) return;
    claims.emplace(*decided.config, host, [this](ClaimedPorts ports) {
      background.post([this, changed = std::move(ports)] {
        decided.claimed = changed;
        publish();
      });
    });
    pods ? pods->use(*claims) : follow_pods(&*claims);
  }

  void follow_pods(ClaimBook* book) {
    if (!decided.config->follows_pods) return;
    pods.emplace(decided.config, book, [this](bool is_cordoned) {
      background.post([this, is_cordoned] {
        decided.is_cordoned = is_cordoned;
        publish();
      });
    });
  }

  const ClaimedPorts& claimed() const { return applied->claimed ? *applied->claimed : first_claimed; }

  void end_flows_of_ended_claims(Agent& agent) {
    for (const auto& [backend, ports] : claimed().ended) {
      std::vector<uint16_t> fresh;
      std::ranges::set_difference(ports, ended_claims[backend], std::back_inserter(fresh));
      agent.end_udp_flows(backend, fresh);
    }
    ended_claims = claimed().ended;
  }

  void end_flows_of_displaced_backends(Agent& agent) {
    const SupersededBackends before = superseded;
    for (const uint16_t backend : superseded.settle(config_in_force->backends)) {
      std::vector<uint16_t> ports(UINT16_MAX);
      std::iota(ports.begin(), ports.end(), 1);
      agent.end_udp_flows(backend, ports);
    }
    if (superseded != before) background.post([settled = superseded] { settled.store(); });
  }

  void serve_claim(const AdminRequest& request, const AdminServer::Reply& reply) {
    if (!claims) return reply({503, "this host has not joined the fabric yet\n"});
    if (request.path == "/claims") return reply(claims->list());
    claims->serve(*decided.config, request, [this, reply](const AdminResponse& response) {
      background.post([reply, response] { reply(response); });
    });
  }

  void publish() {
    {
      const std::lock_guard lock(mutex);
      published = std::make_shared<Local>(decided);
    }
    wake();
  }

  // Checks that did not change go on, with their verdicts.
  void start_checks(const std::vector<BackendConfig>& before) {
    const std::vector<BackendConfig>& backends = decided.config->backends;
    decided.healthy.resize(backends.size());
    checks.resize(backends.size());
    for (size_t i = 0; i < backends.size(); ++i) {
      const std::optional<CheckConfig>& check = backends[i].check;
      if (i < before.size() && before[i].check == check) continue;
      checks[i] = check ? std::make_unique<HealthCheck>(background, *check,
                                                        std::bind_front(&Parts::on_verdict, this, i))
                        : nullptr;
      if (check) continue;
      decided.healthy[i] = true;
      decided.only_failed.erase(i);
    }
  }

  // etcd could outrun the heartbeat which says that an added backend's service is closed here.
  void register_backends() {
    std::vector<BackendConfig> backends = decided.config->backends;
    for (const size_t added : unproven) backends[added].weight = 0;
    registry.set_backends(backends);
  }

  void on_verdict(size_t backend, bool healthy, const std::string& reason) {
    if (!healthy)
      spdlog::warn("backend {} fails its check: {}", decided.config->backends[backend].name, reason);
    decided.healthy[backend] = healthy;
    if (decided.unchecked.erase(backend) > 0 && !healthy) decided.only_failed.insert(backend);
    if (healthy) decided.only_failed.erase(backend);
    if (healthy && unproven.erase(backend) > 0) register_backends();
    publish();
  }

  void set_config(const std::shared_ptr<const Config>& config) {
    if (pods) pods->reload(config);
    if (claims) claims->reload(config);
    decided.config = config;
  }

  // The state machine must never have a membership without the services of the same revision, so the packet
  // thread does not wait for the background thread here.
  void take_services(const std::shared_ptr<const ServiceRecord>& record) {
    if (record == services) return;
    if (record->is_applied() && (!services || record->in_force.services != services->in_force.services))
      spdlog::info("the applied services of version {} are in force", fmt::underlying(record->version));
    services = record;
    config_in_force = std::make_shared<Config>(with_services(*config_in_force, *record));
    background.post(
        [this, record] { set_config(std::make_shared<Config>(with_services(*decided.config, *record))); });
  }

  OperatorsWord operators_word() const {
    const Registry::View seen = registry.view();
    OperatorsWord word;
    if (seen.membership) word.panels = seen.membership->site_record.terms;
    if (seen.membership && seen.membership->site_record.stored_at == EtcdRevision::kNone)
      word.founding_sites = seen.membership->site_record.names;
    for (const auto& [backend, setting] : seen.overrides) {
      if (setting.draining) word.drained_backends.insert(backend);
    }
    return word;
  }

  std::string reload() {
    try {
      const std::shared_ptr<const Config> before = decided.config;
      const ServiceChange& change = before->settings.service_change;
      const Config listed =
          read_config(before->path, change.is_applied ? ServiceNames::kAny : ServiceNames::kOfTheFile);
      auto next = std::make_shared<Config>(thread_config(
          with_services(listed, before->settings.services, change), before->thread, before->threads));
      check_reload(*before, *next, operators_word());
      require_known_services(*next, before->backends.size());
      next->follows_pods = before->follows_pods;
      next->is_supervised = before->is_supervised;
      set_config(next);
      decided.reload_refusal.clear();
      start_checks(before->backends);
      for (size_t i = before->backends.size(); i < next->backends.size(); ++i) unproven.insert(i);
      std::erase_if(unproven, [this](size_t backend) { return decided.healthy[backend]; });
      if (next->backends != before->backends) register_backends();
      registry.set_keys(next->settings.keys);
      if (admin) admin->set_keys(next->settings.keys.cluster);
      spdlog::info("reloaded {}", next->path.string());
    } catch (const InputError& error) {
      decided.reload_refusal = error.what();
      spdlog::error("the reload is refused, and the old configuration stays:\n{}", error.what());
    }
    publish();
    return decided.reload_refusal;
  }

  // The operator asks at one thread's admin port, and means them all.
  std::string reload_process() {
    if (decided.config->threads > 1) kill(getpid(), SIGHUP);
    return reload();
  }

  // Passes on what both roles take. True if the configuration, a verdict or the membership is new.
  template <typename Machine>
  bool pass_news(Machine& machine, Time now) {
    std::unique_lock lock(mutex);
    const std::shared_ptr<const Local> local = std::exchange(applied, published);
    lock.unlock();
    Registry::View before = std::exchange(view, registry.view());
    if (view.disowned) throw Disowned();
    if (!started) registry.begin_serving();
    const Keys& keys = applied->config->settings.keys;
    if (keys.cluster != local->config->settings.keys.cluster) {
      machine.set_cluster_keys(keys.cluster);
      keys_proven_at.reset();
    }
    take_services(view.services);
    if (applied->config != local->config)
      config_in_force =
          services ? std::make_shared<Config>(with_services(*applied->config, *services)) : applied->config;
    const bool new_services = view.services != before.services;
    if (new_services)
      machine.services().set(config_in_force->settings.services, config_in_force->settings.service_change);
    const bool new_membership = view.membership != before.membership;
    if (new_membership) machine.on_membership(view.membership, now);
    // Freeing an old snapshot is not work for the packet thread.
    if (new_membership) background.post([old = std::move(before.membership)] {});
    return !std::exchange(started, true) || new_membership || new_services || local != applied ||
           view.misfit != before.misfit;
  }

  template <typename Machine>
  void answer(const Machine& machine, const std::function<json(const Flow&)>& flow,
              const std::function<HostSample()>& sample = {}, std::span<const Hold> records = {},
              const GiveTag& give_tag = {}) {
    const std::array endings{&machine.resets(), &machine.refusals(), &past.resets, &past.refusals};
    flow_log.collect(endings, config_in_force, view.membership);
    if (!admin) return;
    admin->answer({.status =
                       [&] {
                         auto status = machine.status();
                         status.counters.add(past.counters);
                         status.counters.add(Counter::kSocketDropFabric, socket_drops.fabric);
                         status.counters.add(Counter::kSocketDropLink, socket_drops.link);
                         return status;
                       },
                   .control =
                       [this] {
                         return ControlStatus{
                             config_in_force, view,     applied->reload_refusal, applied->healthy,
                             claimed().all,   in_force, applied->is_cordoned,    flow_log.left_out()};
                       },
                   .flow = flow,
                   .endings = {endings.begin(), endings.end()},
                   .sample = sample,
                   .entrances = std::bind_front(Entrances::in, records),
                   .match_tag = [&](const std::string& owner) -> uint8_t {
                     return give_tag ? give_tag(name_server({.claimant = {.owner = owner}})) : 0;
                   }});
  }

  const bool kept;
  const Past no_past;
  const Past& past;
  const std::function<void()> wake;
  Background background;

  // The background thread's.
  Local decided;
  std::vector<std::unique_ptr<HealthCheck>> checks;
  std::set<size_t> unproven;  // The added backends whose checks have never passed.

  std::mutex mutex;
  std::shared_ptr<const Local> published;

  // The packet thread's.
  std::shared_ptr<const Local> applied;
  std::shared_ptr<const ServiceRecord> services;
  std::shared_ptr<const Config> config_in_force;  // That of `applied`, with those services.
  EtcdRevision answered = EtcdRevision::kNone;
  Registry::View view;
  bool started = false;
  std::optional<Time> keys_proven_at;  // Time::max() once the registry has been told.
  ClaimedPorts first_claimed;  // As the file had them, so that no player reaches another backend meanwhile.
  PortsByBackend ended_claims;
  SupersededBackends superseded;
  std::bitset<kMaxBackendsPerHost> drained_backends;
  ClaimBook::Progress claims_progress;
  SocketDrops socket_drops;
  std::optional<NamedTargets> targets;
  LeaseNeed lease_need = LeaseNeed::kNoChange;
  Announcement in_force = Announcement::kWithdrawn;

  Registry registry;
  FlowLog flow_log{wake};
  std::optional<Admin> admin;
  std::optional<ClaimBook> claims;  // The background thread's.
  std::optional<kubernetes::PodClaims> pods;
};

void ControlPlane::Past::add(const Agent& agent) {
  counters.add(agent.status().counters);
  for (const Ending& ending : agent.resets().entries()) resets.add(ending);
  for (const Ending& ending : agent.refusals().entries()) refusals.add(ending);
  resets.leave_unread(agent.resets().unread());
  refusals.leave_unread(agent.refusals().unread());
}

ControlPlane::ControlPlane(const Config& config, std::optional<NodeId> kept, std::function<void()> wake,
                           const Past* past)
    : parts_(std::make_unique<Parts>(config, kept, std::move(wake), past)) {}

ControlPlane::~ControlPlane() = default;

void ControlPlane::tell_handovers(std::function<void(HandoverWatch&)> news) {
  if (parts_->admin)
    parts_->background.post([&watch = parts_->admin->handovers(), news = std::move(news)] { news(watch); });
}

std::optional<ControlPlane::Joined> ControlPlane::joined() {
  const Registry::View view = parts_->registry.view();
  if (!view.refusal.empty()) throw Refused(view.refusal);
  if (!view.membership && (!parts_->kept || config().role == Role::kForwarder)) return std::nullopt;
  parts_->take_services(view.services);
  Joined joined{config().node, view.membership, config().settings};
  joined.settings.mapping = view.membership ? view.membership->mapping : view.kept_mapping;
  joined.self.id = view.id;
  if (config().role == Role::kForwarder &&
      std::ranges::count(*view.membership->sites[joined.self.site].forwarders, joined.self,
                         &ForwarderRecord::node) == 0) {
    throw Refused("another forwarder has just registered with this one's site and number");
  }
  return joined;
}

void ControlPlane::require_fit() const {
  if (const Registry::View view = parts_->registry.view(); view.misfit && !view.service_difference.empty())
    throw Misfit(view.service_difference);
}

bool ControlPlane::has_checked_backends() const {
  const std::lock_guard lock(parts_->mutex);
  return parts_->published->unchecked.empty();
}

bool ControlPlane::is_too_early() const { return parts_->registry.view().too_early; }

std::shared_ptr<const Membership> ControlPlane::take_early_membership() {
  return parts_->registry.take_early_membership();
}

std::shared_ptr<const Membership> ControlPlane::saved_membership() const {
  return parts_->registry.saved_membership();
}

bool ControlPlane::resume(NodeId id) { return parts_->registry.resume(id); }

std::vector<ClusterKey> ControlPlane::latest_keys() const {
  const std::lock_guard lock(parts_->mutex);
  return parts_->published->config->settings.keys.cluster;
}

void ControlPlane::update(Forwarder& forwarder, Announcement in_force, Time now) {
  parts_->in_force = in_force;
  if (parts_->pass_news(forwarder, now))
    forwarder.set_draining(parts_->view.draining, parts_->view.drained_sites);
  parts_->answer(forwarder, [&](const Flow& flow) { return flow_json(forwarder, flow); });
}

void ControlPlane::update(Agent& agent, Time now, const GiveTag& give_tag) {
  if (!parts_->started) {
    const NodeId id = parts_->registry.view().id;
    parts_->first_claimed = ports_of(ClaimFile(config().agent.state_dir, id).load());
    parts_->background.post([parts = parts_.get(), id] { parts->open_claims(id); });
    parts_->superseded.load(config().agent.state_dir);
    agent.recall_blocks(BlockFile(config().agent.state_dir).load());
  }
  if (parts_->pass_news(agent, now)) {
    std::vector<LocalBackend> backends;
    for (const BackendRecord& backend :
         overridden(backend_records(config().backends), parts_->view.overrides)) {
      const bool failing = !parts_->applied->healthy[backends.size()];
      parts_->drained_backends[backends.size()] = backend.draining;
      // Unlike a drain, a cordon never refuses the players of a match that runs here.
      backends.push_back({.service = backend.service,
                          .weight = parts_->applied->is_cordoned ? 0 : backend.weight,
                          .accepting = !backend.draining && !failing && !parts_->view.misfit &&
                                       config().backends[backends.size()].has_service,
                          .failing = failing,
                          .has_only_failed = parts_->applied->only_failed.contains(backends.size())});
      if (const auto since = parts_->view.overridden_at.find(backend.name);
          since != parts_->view.overridden_at.end()) {
        if (backend.draining) backends.back().drained_at = since->second;
        if (parts_->view.overrides[backend.name].weight == 0) backends.back().weightless_at = since->second;
      }
    }
    parts_->targets = add_servers(backends, config(), parts_->claimed());
    agent.set_backends(std::move(backends));
    parts_->end_flows_of_displaced_backends(agent);
    parts_->end_flows_of_ended_claims(agent);
  }
  note_claims_read(agent);
  agent.set_recorded_addresses(parts_->view.recorded_addresses);
  if (parts_->view.leased_at) agent.on_lease(*parts_->view.leased_at, now);
  if (agent.is_starting()) return;
  parts_->answer(
      agent, [&](const Flow& flow) { return flow_json(agent, flow, config()); },
      [&] { return agent.sample(); }, agent.records(), give_tag);
}

void ControlPlane::note(const SocketDrops& drops) { parts_->socket_drops = drops; }

void ControlPlane::note(Announcement announcement, Time now) {
  std::optional<Time>& due = parts_->keys_proven_at;
  if (due == Time::max()) return;
  if (!due || announcement != Announcement::kPreferred) due = now + kKeysProvenAfter;
  if (now < *due) return;
  due = Time::max();
  parts_->registry.confirm_keys(config().settings.keys);
}

void ControlPlane::note(const LiveServices& services, const std::string& obstacle) {
  const EtcdRevision version = config().settings.service_change.version;
  if (version == parts_->answered) return;
  std::string objection = obstacle;
  if (objection.empty() && !services.objection().empty())
    objection = services.objection() + " (--force overrules this)";
  if (objection.empty() && !(config().role == Role::kForwarder && services.all_are_ready())) return;
  parts_->answered = version;
  parts_->registry.answer(version, objection);
}

void ControlPlane::note(LeaseNeed need) {
  if (std::exchange(parts_->lease_need, need) != need) parts_->registry.set_lease_need(need);
}

void ControlPlane::note_claims_read(const Agent& agent) {
  const ClaimBook::Progress progress{parts_->claimed().version, agent.claims_read(), parts_->view.rebuilt_at,
                                     parts_->drained_backends};
  if (std::exchange(parts_->claims_progress, progress) != progress)
    parts_->background.post([parts = parts_.get(), progress] { parts->claims->note(progress); });
}

std::optional<NamedTargets> ControlPlane::take_targets() {
  return std::exchange(parts_->targets, std::nullopt);
}

void ControlPlane::note_replaced(const ReplacedTarget& target) {
  parts_->background.post([parts = parts_.get(), target] {
    if (parts->claims) parts->claims->end_claims_at(target, [](const Claimant&) { return true; });
  });
}

std::vector<IpAddress> ControlPlane::take_repeated_targets() {
  const bool has_book = parts_->claimed().version != 0;
  return has_book ? parts_->claims->take_repeated_targets() : std::vector<IpAddress>{};
}

void ControlPlane::note_new() { parts_->registry.note_new(); }

void ControlPlane::note_heard(Revision revision) { parts_->registry.note_heard(revision); }

const Config& ControlPlane::config() const { return *parts_->config_in_force; }

void ControlPlane::change_membership(const MembershipChange& change) { parts_->registry.change(change); }

void ControlPlane::reload() {
  parts_->background.post([parts = parts_.get()] { parts->reload(); });
}

bool ControlPlane::retire(Duration patience) { return parts_->registry.retire(patience); }

}  // namespace ff
