#include "control/kubernetes/pod_claims.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "control/replace_file.h"
#include "io/clock.h"

namespace ff::kubernetes {
namespace {

constexpr const char* kCordonFile = "cordoned";
constexpr Duration kBetweenReviews = 1s;

std::string reason_in(const AdminResponse& refusal) {
  if (refusal.type == "application/json") return nlohmann::json::parse(refusal.body).at("error");
  return std::string(absl::StripAsciiWhitespace(refusal.body));
}

}  // namespace

void require_fit(const Config& config) {
  const Environment checked;
  if (config.agent.servers.kind != LinkKind::kTun)
    throw InputError(R"(--kubernetes needs servers.kind = "tun")");
}

PodClaims::PodClaims(std::shared_ptr<const Config> config, ClaimBook* book,
                     std::function<void(bool)> on_cordon)
    : config_(std::move(config)),
      book_(book),
      on_cordon_(std::move(on_cordon)),
      worker_(std::bind_front(&PodClaims::run, this)) {}

bool PodClaims::was_cordoned(const Config& config) { return exists(config.agent.state_dir / kCordonFile); }

void PodClaims::run(const std::stop_token& stop) {
  const std::stop_callback interrupt(stop, [this] { api_.http().interrupt(); });
  // A list from before a predecessor's end might lack a pod for which that has made a claim.
  while (!stop.stop_requested() && book_ != nullptr && !book_.load()->claims())
    std::this_thread::sleep_for(5ms);
  vanished_.emplace(config_.load()->agent.state_dir);
  for (Time review_at{}; !stop.stop_requested(); api_.http().run(asked_.empty() ? 250ms : 5ms)) {
    try {
      const Time now = clock_now();
      if (node_.advance(now)) follow_cordon();
      const bool has_answers = take_answers();
      if ((pods_.advance(now) || has_answers || now >= review_at) && pods_.objects()) {
        review_at = now + kBetweenReviews;
        const std::optional<HeldClaims> claims = book_ != nullptr ? book_.load()->claims() : std::nullopt;
        claims ? reconcile(pods_.objects().value(), *claims) : withdraw_addresses(pods_.objects().value());
      }
      writer_.advance(now);
    } catch (const std::exception& error) {
      spdlog::error("cannot serve this node's pods: {}", error.what());
    }
  }
}

void PodClaims::follow_cordon() {
  const bool is_cordoned = std::ranges::any_of(node_.objects().value(), [](const auto& node) {
    return node.second.value(nlohmann::json::json_pointer("/spec/unschedulable"), false);
  });
  if (std::exchange(is_cordoned_, is_cordoned) == is_cordoned) return;
  spdlog::info("this node is {} cordoned", is_cordoned ? "now" : "no longer");
  on_cordon_(is_cordoned);
  const std::filesystem::path path = config_.load()->agent.state_dir / kCordonFile;
  is_cordoned ? replace_file(path, "") : void(remove(path));
}

void PodClaims::withdraw_addresses(const ObjectWatch::Objects& pods) {
  for (const auto& [uid, pod] : pods) writer_.want(uid, address_writes(pod, {}));
  writer_.forget_all_but(pods);
}

void PodClaims::reconcile(const ObjectWatch::Objects& pods, const HeldClaims& claims) {
  vanished_->review(pods, claims, HeldClaim::Clock::now());
  LiveClaims live;
  std::set<Name> unwanted;
  for (const auto& [port, held] : claims) {
    const Name name{held.claimant.backend, held.claimant.owner};
    if (!held.is_leased || !held.confirmed || !held.is_live() || pod_of_owner(name.second).empty()) continue;
    live[name] = {port.port, held.targets, held.is_at_gate};
    unwanted.insert(name);
  }
  for (const auto& [uid, pod] : pods)
    writer_.want(uid, has_ended(pod) ? address_writes(pod, {}) : serve_pod(pod, live, unwanted));
  for (const Name& name : unwanted) ask("/release", name);
  writer_.forget_all_but(pods);
  std::erase_if(refusals_, [&](const auto& one) { return !pods.contains(one.first); });
}

std::vector<ApiWrite> PodClaims::serve_pod(const nlohmann::json& pod, const LiveClaims& live,
                                           std::set<Name>& unwanted) {
  const std::shared_ptr<const Config> config = config_;
  const std::string uid = pod.at("metadata").at("uid");
  PodWish wish;
  // A claim does not follow its pod to another IP address, since its players may have reached the pod that
  // has the old one.
  const auto has_left = [&](const Live& claim) { return has_left_address(pod, claim.targets); };
  // Neither a slip in an edit nor a gap in a pod's status ends its match.
  const auto keep_claims = [&] {
    std::erase_if(unwanted, [&](const Name& name) {
      return pod_of_owner(name.second) == uid && !has_left(live.at(name));
    });
  };
  const auto writes_for = [&](const PodAddresses& addresses, const char* reason, const std::string& warning) {
    std::vector<ApiWrite> writes = address_writes(pod, addresses);
    if (!warning.empty()) writes.push_back(warning_event(pod, reason, warning));
    return writes;
  };
  // An address whose claim has gone may lead to another pod.
  const auto still_true = [&] {
    std::set<uint16_t> own;
    for (const auto& [name, claim] : live) {
      if (pod_of_owner(name.second) == uid && !has_left(claim)) own.insert(claim.port);
    }
    return addresses_within(pod, own);
  };
  try {
    wish = read_wish(*config, pod);
  } catch (const InputError& error) {
    keep_claims();
    return writes_for(still_true(), "BadAnnotation", error.what());
  }
  if (wish.lacks_address) {
    keep_claims();
    return address_writes(pod, still_true());
  }
  std::vector<uint16_t> ports;
  for (const PodPort& port : wish.ports) {
    const Name name{wish.backend, port.owner};
    const auto held = live.find(name);
    if (held != live.end() && has_left(held->second)) continue;
    unwanted.erase(name);
    // Its container may have gone, and its IP address be the next pod's.
    if (held == live.end() && (pod.at("metadata").contains("deletionTimestamp") || vanished_->has(uid) ||
                               is_of_an_earlier_boot(pod)))
      continue;
    held != live.end() && held->second.is_at_gate && held->second.targets == port.targets
        ? ports.push_back(held->second.port)
        : ask("/claim", name, port.targets);
  }
  if (ports.size() == wish.ports.size()) {
    refusals_.erase(uid);
    return writes_for(addresses_for(*config, wish, ports), "BadAnnotation", wish.warning);
  }
  return writes_for(still_true(), "NoPort", refusals_[uid]);
}

void PodClaims::ask(const char* path, const Name& name, const Targets& targets) {
  if (asked_.contains(name)) return;
  const std::shared_ptr<const Config> config = config_;
  std::vector<std::string> words;
  std::ranges::transform(targets, std::back_inserter(words), &Endpoint::to_string);
  const AdminRequest request{true,
                             path,
                             {{"ports", "any"},
                              {"backend", config->backends.at(name.first).name},
                              {"owner", name.second},
                              {"ttl_s", "0"},
                              {"target", fmt::to_string(fmt::join(words, ","))}}};
  const auto answer = std::make_shared<std::promise<AdminResponse>>();
  asked_[name] = answer->get_future();
  const auto reply = [answer](AdminResponse response) { answer->set_value(std::move(response)); };
  book_.load()->serve(*config, request, reply,
                      /*most_waiting=*/SIZE_MAX);  // Each port of a pod has one at most.
}

bool PodClaims::take_answers() {
  bool has_changed = false;
  for (auto& [name, future] : asked_) {
    if (future.wait_for(0s) != std::future_status::ready) continue;
    const AdminResponse answer = future.get();
    has_changed |= answer.status == 200;
    if (answer.status != 200) refusals_[pod_of_owner(name.second)] = reason_in(answer);
  }
  std::erase_if(asked_, [](const auto& one) { return !one.second.valid(); });
  return has_changed;
}

}  // namespace ff::kubernetes
