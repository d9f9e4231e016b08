#include "control/etcd/watch.h"

#include <fmt/format.h>

namespace ff::etcd {

Watch::Watch(HttpClient& http, const EtcdConfig& config, size_t endpoint, const std::string& prefix,
             EtcdRevision after)
    : after_(after) {
  nlohmann::json create = keys_under(prefix);
  // From `after` itself. If etcd has compacted up to exactly the first revision that a watch asks for, it
  // accepts the watch and leaves out that revision's deletions.
  create["start_revision"] = number_of(after);
  request_ = post(http, config, endpoint, "/v3/watch", nlohmann::json{{"create_request", create}}.dump());
}

std::vector<Entry> Watch::take() {
  if (const std::optional<Duration> pause = request_->retry_after(kLongestRetryAfter))
    throw Busy(fmt::format("the watch is put off (HTTP {})", request_->status()), *pause);
  std::vector<Entry> changes;
  std::string& body = request_->body;
  size_t begin = 0;
  for (size_t end = body.find('\n', searched_); end != std::string::npos; end = body.find('\n', begin)) {
    read_message(std::string_view(body).substr(begin, end - begin), changes);
    begin = end + 1;
  }
  body.erase(0, begin);
  searched_ = body.size();
  if (request_->done()) throw Unavailable("the watch ended: " + request_->failure());
  return changes;
}

void Watch::read_message(std::string_view line, std::vector<Entry>& changes) const {
  const auto message = nlohmann::json::parse(line, nullptr, /*allow_exceptions=*/false);
  const auto result = message.find("result");
  if (result != message.end() && result->contains("compact_revision")) {
    throw Compacted("etcd has compacted its history");
  }
  if (result == message.end() || result->value("canceled", false)) {
    throw Unavailable(fmt::format("the watch ended: {}", line.substr(0, 300)));
  }
  for (const auto& event : read_list(*result, "events")) {
    Entry change = read_entry(event.at("kv"));
    change.deleted = event.value("type", "PUT") == "DELETE";
    change.created = event["kv"].value("version", "") == "1";
    if (change.modified > after_) changes.push_back(std::move(change));
  }
}

}  // namespace ff::etcd
