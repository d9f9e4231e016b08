#include "control/kubernetes/api.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "control/config/toml_reader.h"

namespace ff::kubernetes {
namespace {

constexpr const char* kTokenFile = "/var/run/secrets/kubernetes.io/serviceaccount/token";
constexpr const char* kAuthorityFile = "/var/run/secrets/kubernetes.io/serviceaccount/ca.crt";
constexpr Duration kWatchLasts = 5min;
constexpr Duration kFirstPause = 250ms;
constexpr Duration kLongestPause = 4s;
constexpr long kKeepaliveS = 2;  // A server that has lost its power closes no watch.

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  if (value == nullptr)
    throw InputError(fmt::format("--kubernetes is for the DaemonSet's pod, and needs the variable {}", name));
  return value;
}

std::string text_of(const nlohmann::json& object) {
  return object.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace

Environment::Environment() : node(variable("NODE_NAME")) {
  const std::string host = variable("KUBERNETES_SERVICE_HOST");
  url = fmt::format("https://{}:{}", host.find(':') == std::string::npos ? host : '[' + host + ']',
                    variable("KUBERNETES_SERVICE_PORT"));
}

// The kubelet replaces the token from time to time.
Api::Call Api::get(const std::string& path, Duration patience) {
  Call call = http_.start(environment_.url + path);
  call->add_header(("Authorization: Bearer " + read_small_file(kTokenFile)).c_str());
  call->set(CURLOPT_CAINFO, kAuthorityFile);
  call->set(CURLOPT_USERAGENT, "flowfabric/" FLOWFABRIC_VERSION);
  call->set(CURLOPT_CONNECTTIMEOUT, long{kLongestPause / 1s});
  call->set(CURLOPT_TIMEOUT, long{patience / 1s});
  call->set(CURLOPT_TCP_KEEPALIVE, 1L);
  call->set(CURLOPT_TCP_KEEPIDLE, kKeepaliveS);
  call->set(CURLOPT_TCP_KEEPINTVL, kKeepaliveS);
  return call;
}

Api::Call Api::create(const std::string& path, const nlohmann::json& object) {
  Call call = get(path);
  call->add_header("Content-Type: application/json");
  call->post(text_of(object));
  return call;
}

Api::Call Api::patch(const std::string& path, const nlohmann::json& changes) {
  Call call = get(path);
  call->add_header("Content-Type: application/merge-patch+json");
  call->post(text_of(changes));
  call->set(CURLOPT_CUSTOMREQUEST, "PATCH");
  return call;
}

bool ObjectWatch::advance(Time now) {
  try {
    if (call_ && !version_.empty() && call_->status() == 200) take_events();
    if (call_ && call_->done()) {
      if (!call_->succeeded()) throw std::runtime_error(call_->failure());
      if (version_.empty()) take_list();
      call_.reset();
    }
    if (!call_ && now >= next_call_at_) begin(now);
  } catch (const std::exception& error) {
    if (pause_ == Duration{}) spdlog::warn("cannot follow {} at the API server: {}", path_, error.what());
    pause_ = std::clamp(2 * pause_, kFirstPause, kLongestPause);
    next_call_at_ = now + (call_ ? call_->retry_after(kLongestRetryAfter) : std::nullopt).value_or(pause_);
    call_.reset();
    version_.clear();
  }
  return std::exchange(has_changed_, false);
}

// A list that names no version is never older than what anybody has seen, so a pod that it lacks has gone.
void ObjectWatch::begin(Time now) {
  if (version_.empty()) return void(call_ = api_.get(path_));
  next_call_at_ = now + kFirstPause;
  call_ = api_.get(fmt::format("{}&watch=true&allowWatchBookmarks=true&timeoutSeconds={}&resourceVersion={}",
                               path_, kWatchLasts / 1s, version_),
                   kWatchLasts + kLongestPause);
}

void ObjectWatch::take_list() {
  const nlohmann::json list = nlohmann::json::parse(call_->body);
  Objects listed;
  for (const nlohmann::json& object : list.at("items")) listed[object.at("metadata").at("uid")] = object;
  version_ = list.at("metadata").at("resourceVersion");
  objects_ = std::move(listed);
  has_changed_ = true;
}

void ObjectWatch::take_events() {
  std::string& lines = call_->body;
  for (size_t end = 0; (end = lines.find('\n')) != std::string::npos; lines.erase(0, end + 1)) {
    const nlohmann::json event = nlohmann::json::parse(lines.substr(0, end));
    const nlohmann::json& object = event.at("object");
    if (event.at("type") == "ERROR") throw std::runtime_error(object.value("message", ""));
    pause_ = {};
    version_ = object.at("metadata").at("resourceVersion");
    if (event.at("type") == "BOOKMARK") continue;
    const std::string uid = object.at("metadata").at("uid");
    event.at("type") == "DELETED" ? void(objects_.value().erase(uid)) : void(objects_.value()[uid] = object);
    has_changed_ = true;
  }
}

}  // namespace ff::kubernetes
