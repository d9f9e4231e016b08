// The shapes of etcd's JSON gateway that transactions and watches share.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "control/config/config.h"
#include "control/http_client.h"

namespace ff::etcd {

// etcd did not answer, or not as it should. Trying again may help.
class Unavailable : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A proxy before a member may ask for a pause. A node must not stay deaf to etcd for longer than this.
inline constexpr Duration kLongestRetryAfter = 8s;

class Busy : public Unavailable {
 public:
  Busy(const std::string& reason, Duration asked) : Unavailable(reason), pause(asked) {}

  Duration pause;
};

// Every copy of a request has been answered, with word that the database is full. The write that filled it
// may have been made all the same.
class Full : public Unavailable {
 public:
  using Unavailable::Unavailable;
};

// etcd no longer has the history that a watch or a read asked for.
class Compacted : public Unavailable {
 public:
  using Unavailable::Unavailable;
};

// The default stands for a key that does not exist.
struct Entry {
  std::string key;
  std::string value;
  EtcdRevision modified = EtcdRevision::kNone;
  bool deleted = false;  // Only in a watch.
  bool created = false;  // Likewise.

  bool exists() const { return modified != EtcdRevision::kNone && !deleted; }
  bool operator==(const Entry&) const = default;
};

inline uint64_t number_of(EtcdRevision revision) { return static_cast<uint64_t>(revision); }

nlohmann::json one_key(const std::string& key);
nlohmann::json keys_under(const std::string& prefix);
uint64_t read_number(const nlohmann::json& value);
inline EtcdRevision read_revision(const nlohmann::json& value) { return EtcdRevision{read_number(value)}; }
Entry read_entry(const nlohmann::json& value);
// The gateway leaves out empty lists.
const nlohmann::json& read_list(const nlohmann::json& object, const char* key);
// Empty unless the request has succeeded, and its answer's header has the field.
std::string header_field(const HttpClient::Request& answered, const std::string& name);

std::unique_ptr<HttpClient::Request> post(HttpClient& http, const EtcdConfig& config, size_t endpoint,
                                          std::string_view path, const std::string& content,
                                          bool needs_leader = true);

}  // namespace ff::etcd
