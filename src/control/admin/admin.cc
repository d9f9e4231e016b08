#include "control/admin/admin.h"

#include <absl/strings/numbers.h>

#include "control/admin/busiest.h"
#include "control/admin/own_verdicts.h"
#include "control/admin/status_page.h"
#include "control/claim_request.h"
#include "control/operate/admin_client.h"
#include "control/registry/mirror.h"
#include "fabric/base/server_ids.h"
#include "io/clock.h"

namespace ff {
namespace {

using nlohmann::json;

constexpr size_t kMaxQuestions = 128;
constexpr int kAnswersTakeOneIn = 4;  // Of the packet thread's time.
constexpr Duration kAnswersAtOnce = 2ms;
constexpr Duration kLongestAnswer = 25ms;  // Any longer one has met a pause of the process.
constexpr Duration kEventInterval = 1s;

AdminResponse json_response(const json& value) {
  return {200, value.dump(-1, ' ', false, json::error_handler_t::replace) + "\n", "application/json"};
}

AdminResponse metrics_response(const json& status) {
  return {200, metrics_text(status), "text/plain; version=0.0.4; charset=utf-8"};
}

AdminResponse page_response(const json& status) {
  return {200, status_page(status), "text/html; charset=utf-8"};
}

AdminResponse ready_response(const json& status) {
  return status["ready"]
             ? AdminResponse{200, "ready\n"}
             : AdminResponse{503, "not ready\n" + status["why_not_ready"].get<std::string>() + "\n"};
}

// A short id has no room for one.
std::string with_tag(const Settings& settings, const std::string& id, uint8_t tag) {
  const IdPlace place{.length = static_cast<uint8_t>(id.size() / 2)};
  const NodeId host{static_cast<uint32_t>(std::stoull(id, nullptr, 16))};
  const std::optional<uint64_t> tagged = tag != 0 ? server_id(settings, place, host, tag) : std::nullopt;
  return tagged ? fmt::format("{:0{}x}", *tagged, id.size()) : id;
}

AdminResponse server_id_response(const json& status, const std::string& name,
                                 const std::set<std::string>& hidden_services, const Settings& settings,
                                 uint8_t tag) {
  std::set<std::string> ids;  // After a rename, two backends may stand for one server.
  for (const json& backend : status["backends"]) {
    if (hidden_services.contains(backend["service"])) continue;
    if (backend.contains("server_id") && (name.empty() || backend["name"] == name))
      ids.insert(backend["server_id"].get<std::string>());
  }
  if (ids.size() == 1) return json_response({{"id", with_tag(settings, *ids.begin(), tag)}});
  return {400, ids.empty() ? "no such backend of this host has an id; see its service's affinity\n"
                           : "several backends of this host have ids; name one with ?backend=NAME\n"};
}

json targets_json(const Config& config, const CopyReport& copy) {
  Mirror mirror(config, {.revision = copy.revision, .entries = copy.entries});
  const std::shared_ptr<const Membership> membership = mirror.snapshot();
  json targets = json::array();
  const auto add = [&](const auto& record, const auto& name) {
    json admins = json::array();
    const auto admin = admin_seen_from(config.node.site, mirror.admin_of(record), record.node);
    // Prometheus would take a loopback address for its own machine's.
    const bool is_beside_asker =
        is_loopback(record.node.address.address) ||
        (record.node.address.address == config.node.address.address && record.node.site == config.node.site &&
         is_loopback(config.admin.value_or(Endpoint{}).address));
    if (admin && (is_beside_asker || !is_loopback(admin->address))) admins.push_back(admin->to_string());
    const std::string node = fmt::format("{}/{}", membership->site_record.names[record.node.site], name);
    targets.push_back({{"targets", admins}, {"labels", {{"__meta_flowfabric_node", node}}}});
  };
  for (const SiteMembers& site : membership->sites) {
    for (const ForwarderRecord& forwarder : *site.forwarders) add(forwarder, forwarder.number);
    for (const HostRecord& host : *site.hosts) add(host, host.name);
  }
  return targets;
}

}  // namespace

Admin::Admin(Background& background, const Config& config, const Endpoint& address,
             std::function<void()> wake, std::function<std::string()> reload, AdminServer::Handler claims,
             std::function<CopyReport(bool)> copy)
    : background_(background),
      path_(config.path),
      wake_(std::move(wake)),
      reload_(std::move(reload)),
      claims_(std::move(claims)),
      copy_(std::move(copy)),
      handovers_(background, config),
      timer_(background.io()),
      rest_(background.io()),
      server_(background, address, config, std::bind_front(&Admin::route, this)) {
  look_for_events();
}

void Admin::serve_reload(const AdminRequest& request, const AdminServer::Reply& reply) {
  std::string refusal;
  try {
    const auto meant = request.query.find("digest");
    refusal = meant == request.query.end() || meant->second == digest_of_file(path_)
                  ? reload_()
                  : "the node's file is " + path_.string() + ", which differs from the one given";
  } catch (const InputError& error) {
    refusal = error.what();
  }
  reply(refusal.empty() ? json_response({{"reloaded", true}}) : AdminResponse{409, refusal + "\n"});
}

void Admin::look_for_events() {
  timer_.expires_after(kEventInterval);
  timer_.async_wait([this](const boost::system::error_code& error) {
    if (error) return;
    with_status([](const json& /*status*/) {});
    look_for_events();
  });
}

void Admin::ask(Question question, Cost cost) {
  {
    const std::lock_guard lock(mutex_);
    std::deque<Question>& queue = questions_.at(static_cast<size_t>(cost));
    if (queue.size() == kMaxQuestions) queue.pop_front();
    queue.push_back(std::move(question));
  }
  wake_();
}

std::optional<Admin::Question> Admin::take_question() {
  const std::lock_guard lock(mutex_);
  for (size_t tries = 0; tries < questions_.size(); ++tries) {
    std::deque<Question>& queue = questions_.at(turn_++ % questions_.size());
    if (queue.empty()) continue;
    Question question = std::move(queue.front());
    queue.pop_front();
    return question;
  }
  return std::nullopt;
}

void Admin::wake_at(Time time) {
  if (std::exchange(woken_at_, time) == time) return;
  background_.post([this, time] {
    rest_.expires_after(time - clock_now());
    rest_.async_wait([this](const boost::system::error_code& error) {
      if (!error) wake_();
    });
  });
}

void Admin::answer(const Inspector& inspector) {
  for (Time now = clock_now(); now >= answers_at_;) {
    std::optional<Question> question = take_question();
    if (!question) return;
    (*question)(inspector);
    // It holds parts of connections, which belong to the background thread.
    background_.post([done = std::move(question)] {});
    const Time began = std::exchange(now, clock_now());
    answers_at_ = std::max(answers_at_, now - kAnswersTakeOneIn * kAnswersAtOnce) +
                  kAnswersTakeOneIn * std::min(now - began, kLongestAnswer);
  }
  wake_at(answers_at_);
}

void Admin::with_status(std::function<void(const json&)> use, bool with_verdicts) {
  ask([this, use = std::move(use), with_verdicts](const Inspector& inspector) {
    background_.post([this, use, with_verdicts, machine = inspector.status(), control = inspector.control(),
                      at = clock_now()] {
      json status = std::visit([&](const auto& one) { return status_json(one, control); }, machine);
      events_.observe(status, control.registry.membership, clock_now());
      host_names_.observe(control.registry.membership);
      status["events"] = events_.to_json(clock_now());
      status["clock_us"] = at.time_since_epoch() / 1us;
      status["pid_namespace"] = pid_namespace();
      if (with_verdicts && status.contains("sites"))
        status["can_lose_site"] = can_lose_each_site(status, control);
      use(status);
    });
  });
}

void Admin::serve_flow(const AdminRequest& request, AdminServer::Reply reply) {
  auto query = request.query;
  const std::optional<Endpoint> client = Endpoint::parse(query["client"]);
  const std::optional<Endpoint> service = Endpoint::parse(query["service"]);
  if (!client || !service || (query["protocol"] != "tcp" && query["protocol"] != "udp")) {
    reply({400, "Expected /flow?client=ADDRESS:PORT&service=ADDRESS:PORT&protocol=tcp|udp\n"});
    return;
  }
  const Flow flow{*client, *service, query["protocol"] == "tcp" ? Protocol::kTcp : Protocol::kUdp};
  ask([this, flow, reply = std::move(reply)](const Inspector& inspector) {
    background_.post([reply, found = inspector.flow(flow)] { reply(json_response(found)); });
  });
}

void Admin::serve_endings(const AdminRequest& request, AdminServer::Reply reply) {
  auto query = request.query;
  const std::optional<Ends> clients = Ends::parse(query["client"]);
  const std::optional<Ends> services = Ends::parse(query["service"]);
  if (!clients || !services || (query["client"].empty() && query["service"].empty()))
    return reply({400,
                  "Expected /endings?client=WHO&service=WHO, with at least one ADDRESS, ADDRESS:PORT or "
                  "NETWORK/BITS\n"});
  ask(
      [this, clients, services, reply = std::move(reply)](const Inspector& inspector) {
        std::vector<Ending> found;
        bool has_older = false;
        for (const EndingLog* log : inspector.endings)
          has_older |= find_endings(*log, *clients, *services, found);
        background_.post([this, reply, has_older, found = std::move(found), control = inspector.control()] {
          host_names_.observe(control.registry.membership);
          nlohmann::json answer =
              endings_json(found, host_names_, control.config->settings.services, clock_now());
          answer["has_older"] = has_older;
          reply(json_response(answer));
        });
      },
      Cost::kSearch);
}

void Admin::serve_server_id(const AdminRequest& request, AdminServer::Reply reply) {
  ask([this, request, reply = std::move(reply)](const Inspector& inspector) {
    const ControlStatus control = inspector.control();
    std::set<std::string> hidden;
    for (const Service& service : control.config->settings.services) {
      if (!request.may_touch(service)) hidden.insert(service.name);
    }
    auto query = request.query;
    const uint8_t tag = inspector.match_tag(query["owner"]);
    with_status([reply, hidden, tag, config = control.config, name = query["backend"]](const json& status) {
      reply(server_id_response(status, name, hidden, config->settings, tag));
    });
  });
}

// In the form of Prometheus's HTTP discovery. It works without etcd, from the forwarder's own copy.
void Admin::serve_targets(AdminServer::Reply reply) {
  ask([this, reply = std::move(reply)](const Inspector& inspector) {
    background_.post([this, reply, config = inspector.control().config] {
      const CopyReport copy = copy_(/*with_entries=*/true);
      if (copy.entries.empty()) return reply({503, "This forwarder has yet to read etcd.\n"});
      reply(json_response(targets_json(*config, copy)));
    });
  });
}

void Admin::serve_busiest(AdminServer::Reply reply) {
  ask(
      [this, reply = std::move(reply)](const Inspector& inspector) {
        background_.post(
            [reply, sample = inspector.sample()] { reply(json_response(busiest_json(sample))); });
      },
      Cost::kSearch);
}

void Admin::serve_networks(const AdminRequest& request, AdminServer::Reply reply) {
  size_t from = 0;
  if (request.query.contains("from") && !absl::SimpleAtoi(request.query.at("from"), &from))
    return reply({400, "Expected /networks[?from=NUMBER]\n"});
  ask(
      [this, from, reply = std::move(reply)](const Inspector& inspector) {
        background_.post(
            [reply, slice = inspector.entrances(from)] { reply(json_response(slice.to_json())); });
      },
      Cost::kSearch);
}

void Admin::route(const AdminRequest& request, AdminServer::Reply reply) {
  static const std::map<std::string, AdminResponse (*)(const json&)> kViews{{"/", page_response},
                                                                            {"/status", json_response},
                                                                            {"/metrics", metrics_response},
                                                                            {"/ready", ready_response}};
  if (const auto view = kViews.find(request.path); view != kViews.end()) {
    with_status(
        [reply = std::move(reply), render = view->second](const json& status) { reply(render(status)); },
        request.path == "/metrics");
  } else if (request.path == "/flow") {
    serve_flow(request, std::move(reply));
  } else if (request.path == "/busiest" && claims_) {
    serve_busiest(std::move(reply));
  } else if (request.path == "/networks" && claims_) {
    serve_networks(request, std::move(reply));
  } else if (request.path == "/server-id" && claims_) {
    serve_server_id(request, std::move(reply));
  } else if (request.path == "/targets" && !claims_ && copy_) {
    serve_targets(std::move(reply));
  } else if (request.path == "/endings") {
    serve_endings(request, std::move(reply));
  } else if ((request.is_about_claims() || request.path == "/claims") && claims_) {
    claims_(request, std::move(reply));
  } else if (request.path == kCopyPath && request.is_signed && copy_) {
    reply({200, copy_(request.query.contains("all")).to_text(), "application/json"});
  } else if (request.path == "/handover") {
    reply(handovers_.serve(request));
  } else if (request.path == "/reload" && request.post) {
    serve_reload(request, reply);
  } else {
    reply({404,
           "This port serves GET /, /status, /ready, /metrics, /flow and /endings, and POST /reload and "
           "/handover; a forwarder's also GET /targets; an "
           "agent's also GET /busiest, /networks, /claims and /server-id, and POST /claim and /release.\n"});
  }
}

}  // namespace ff
