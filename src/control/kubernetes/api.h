// Kubernetes's API server, as a pod reaches it, and a copy of some of its objects that follows their changes.
#pragma once

#include <map>
#include <nlohmann/json.hpp>
#include <optional>

#include "control/http_client.h"

namespace ff::kubernetes {

// What the pod's environment says. The constructor throws InputError if it is not a pod's.
struct Environment {
  Environment();

  std::string url;
  std::string node;
};

inline constexpr Duration kLongestRetryAfter = 60s;

class Api {
 public:
  using Call = std::unique_ptr<HttpClient::Request>;

  const std::string& node() const { return environment_.node; }
  HttpClient& http() { return http_; }

  Call get(const std::string& path, Duration patience = 30s);
  Call create(const std::string& path, const nlohmann::json& object);
  Call patch(const std::string& path, const nlohmann::json& changes);

 private:
  const Environment environment_;
  HttpClient http_;
};

class ObjectWatch {
 public:
  using Objects = std::map<std::string, nlohmann::json>;  // By uid.

  // `path` is a list's, with a query.
  ObjectWatch(Api& api, std::string path) : api_(api), path_(std::move(path)) {}

  // Call it after each run of the client. True if the objects may have changed.
  bool advance(Time now);
  // Nothing until the first list has come. While the API server is away, they stay as they were.
  const std::optional<Objects>& objects() const { return objects_; }

 private:
  void begin(Time now);
  void take_list();
  void take_events();

  Api& api_;
  const std::string path_;
  std::optional<Objects> objects_;
  std::string version_;  // Empty if they must be listed.
  Api::Call call_;
  Time next_call_at_{};
  Duration pause_{};
  bool has_changed_ = false;
};

}  // namespace ff::kubernetes
