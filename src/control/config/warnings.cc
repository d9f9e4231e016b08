// What is valid in a node's file, but leaves the fabric open to others or can shut players out.
#include <curl/curl.h>
#include <fmt/format.h>

#include <algorithm>
#include <memory>

#include "control/config/config.h"

namespace ff {
namespace {

bool is_on_loopback(const std::string& url) {
  const std::string host = host_in(url);
  const std::optional<Endpoint> endpoint = Endpoint::parse(host + ":1");
  return host == "localhost" || (endpoint && is_loopback(endpoint->address));
}

}  // namespace

// By the parser that will make the connection, since a name may begin like an address.
std::string host_in(const std::string& url) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> parsed(curl_url(), curl_url_cleanup);
  char* found = nullptr;
  curl_url_set(parsed.get(), CURLUPART_URL, url.c_str(), 0);
  if (curl_url_get(parsed.get(), CURLUPART_HOST, &found, 0) != CURLUE_OK) return "";
  std::string host = found;
  curl_free(found);
  return host;
}

bool is_open_to_the_network(const std::string& etcd_url) {
  return !etcd_url.starts_with("https://") && !is_on_loopback(etcd_url);
}

std::vector<std::string> warnings_about(const Config& config) {
  std::vector<std::string> warnings;
  const std::vector<std::string>& urls = config.etcd.endpoints;
  if (const auto open = std::ranges::find_if(urls, is_open_to_the_network); open != urls.end()) {
    warnings.push_back(fmt::format(
        "whoever can reach {} can retire any host; give etcd https and client certificates", *open));
  } else if (config.etcd.cert_file.empty() && !std::ranges::all_of(urls, is_on_loopback)) {
    warnings.emplace_back("an etcd that asks for no client certificate lets anyone retire any host");
  }
  for (const PortClash& clash : port_clashes(config)) warnings.push_back(clash.problem);
  return warnings;
}

}  // namespace ff
