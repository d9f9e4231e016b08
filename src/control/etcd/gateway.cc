#include "control/etcd/gateway.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

namespace ff::etcd {
namespace {

std::string read_base64(const nlohmann::json& object, const char* key) {
  std::string bytes;
  const auto member = object.find(key);
  if (member != object.end() && !absl::Base64Unescape(member->get_ref<const std::string&>(), &bytes)) {
    throw Unavailable("etcd sent something that is not base64");
  }
  return bytes;
}

// An idle watch sends nothing, so only the kernel's probes can tell that the path to its member broke.
int give_up_on_silence(void* /*context*/, curl_socket_t socket, curlsocktype /*purpose*/) {
  constexpr unsigned kSilenceMs = 4000;
  setsockopt(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, &kSilenceMs, sizeof kSilenceMs);
  return CURL_SOCKOPT_OK;
}

}  // namespace

nlohmann::json one_key(const std::string& key) { return {{"key", absl::Base64Escape(key)}}; }

nlohmann::json keys_under(const std::string& prefix) {
  std::string end = prefix;
  ++end.back();
  return {{"key", absl::Base64Escape(prefix)}, {"range_end", absl::Base64Escape(end)}};
}

uint64_t read_number(const nlohmann::json& value) {
  uint64_t number = 0;
  if (!absl::SimpleAtoi(value.get_ref<const std::string&>(), &number))
    throw Unavailable(fmt::format("etcd sent {} for a number", value.dump()));
  return number;
}

Entry read_entry(const nlohmann::json& value) {
  return {read_base64(value, "key"), read_base64(value, "value"), read_revision(value.at("mod_revision"))};
}

const nlohmann::json& read_list(const nlohmann::json& object, const char* key) {
  static const nlohmann::json kEmpty = nlohmann::json::array();
  return object.contains(key) ? object[key] : kEmpty;
}

std::string header_field(const HttpClient::Request& answered, const std::string& name) {
  if (!answered.succeeded()) return "";
  const auto answer = nlohmann::json::parse(answered.body, nullptr, /*allow_exceptions=*/false);
  const auto field = "/header"_json_pointer / name;
  return answer.contains(field) ? answer[field].dump() : "";
}

std::unique_ptr<HttpClient::Request> post(HttpClient& http, const EtcdConfig& config, size_t endpoint,
                                          std::string_view path, const std::string& content,
                                          bool needs_leader) {
  auto request = http.start(fmt::format("{}{}", config.endpoints[endpoint], path));
  request->post(content);
  // A member with no leader then fails a request, and ends a watch, where it would wait.
  if (needs_leader) request->add_header("Grpc-Metadata-hasleader: true");
  request->set(CURLOPT_TCP_KEEPALIVE, 1L);
  request->set(CURLOPT_TCP_KEEPIDLE, 1L);
  request->set(CURLOPT_TCP_KEEPINTVL, 1L);
  request->set(CURLOPT_SOCKOPTFUNCTION, give_up_on_silence);
  request->set(CURLOPT_CA_CACHE_TIMEOUT, 0L);  // Or libcurl would ignore a new authority for a day.
  if (!config.ca_file.empty()) {
    request->set(CURLOPT_CAINFO, config.ca_file.c_str());
    request->set(CURLOPT_CAPATH, nullptr);
  }
  if (!config.cert_file.empty()) {
    request->set(CURLOPT_SSLCERT, config.cert_file.c_str());
    request->set(CURLOPT_SSLKEY, config.key_file.c_str());
  }
  return request;
}

}  // namespace ff::etcd
