#include "control/operate/etcd_files.h"

#include <absl/strings/numbers.h>
#include <curl/curl.h>
#include <fmt/format.h>

#include <memory>

#include "control/config/toml_reader.h"
#include "control/operate/certificates.h"
#include "control/replace_file.h"
#include "packet/address.h"

namespace ff {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kSettings =
    R"(# This is /etc/default/etcd on {host}. The three .pem files go in /etc/etcd.
ETCD_NAME={name}
ETCD_DATA_DIR=/var/lib/etcd/flowfabric
ETCD_AUTO_COMPACTION_RETENTION=10m
ETCD_QUOTA_BACKEND_BYTES=8000000000
ETCD_PRE_VOTE=true
ETCD_INITIAL_CLUSTER={cluster}

ETCD_LISTEN_CLIENT_URLS=https://{listen}:{port}
ETCD_ADVERTISE_CLIENT_URLS=https://{host}:{port}
ETCD_CLIENT_CERT_AUTH=true
ETCD_TRUSTED_CA_FILE=/etc/etcd/etcd-ca.pem
ETCD_CERT_FILE=/etc/etcd/etcd.pem
ETCD_KEY_FILE=/etc/etcd/etcd-key.pem

ETCD_LISTEN_PEER_URLS=https://{listen}:{peer_port}
ETCD_INITIAL_ADVERTISE_PEER_URLS=https://{host}:{peer_port}
ETCD_PEER_CLIENT_CERT_AUTH=true
ETCD_PEER_TRUSTED_CA_FILE=/etc/etcd/etcd-ca.pem
ETCD_PEER_CERT_FILE=/etc/etcd/etcd.pem
ETCD_PEER_KEY_FILE=/etc/etcd/etcd-key.pem
)";

struct Member {
  std::string name;
  std::string host;  // An IPv6 address has its brackets.
  uint32_t port = 0;

  std::string bare_host() const { return host.starts_with('[') ? host.substr(1, host.size() - 2) : host; }
  uint32_t peer_port() const { return port + 1; }
};

Member read_member(const std::string& url, size_t position) {
  const std::unique_ptr<CURLU, decltype(&curl_url_cleanup)> parsed(curl_url(), curl_url_cleanup);
  const auto part = [&](CURLUPart which) {
    char* text = nullptr;
    curl_url_get(parsed.get(), which, &text, 0);
    const std::unique_ptr<char, decltype(&curl_free)> owned(text, curl_free);
    return std::string(owned ? text : "");
  };
  curl_url_set(parsed.get(), CURLUPART_URL, url.c_str(), 0);
  Member member{fmt::format("etcd{}", position), part(CURLUPART_HOST)};
  if (part(CURLUPART_SCHEME) != "https" || !absl::SimpleAtoi(part(CURLUPART_PORT), &member.port))
    throw InputError(
        fmt::format("{:?}: expected a URL with https and a port, like https://192.0.2.1:2379", url));
  return member;
}

std::string settings_of(const Member& member, const std::vector<Member>& all) {
  std::vector<std::string> cluster;
  cluster.reserve(all.size());
  for (const Member& one : all)
    cluster.push_back(fmt::format("{}=https://{}:{}", one.name, one.host, one.peer_port()));
  return fmt::format(kSettings, fmt::arg("name", member.name), fmt::arg("host", member.host),
                     // etcd listens only on an address.
                     fmt::arg("listen", IpAddress::parse(member.bare_host()) ? member.host : "0.0.0.0"),
                     fmt::arg("port", member.port), fmt::arg("peer_port", member.peer_port()),
                     fmt::arg("cluster", fmt::to_string(fmt::join(cluster, ","))));
}

}  // namespace

std::vector<NewFile> etcd_files(const fs::path& folder, const std::vector<std::string>& urls) {
  std::vector<Member> members;
  members.reserve(urls.size());
  for (const std::string& url : urls) members.push_back(read_member(url, members.size()));
  std::vector<NewFile> files;
  const auto add = [&](const fs::path& stem, const Credentials& credentials) {
    files.push_back({stem.string() + ".pem", credentials.certificate});
    files.push_back({stem.string() + "-key.pem", credentials.key});
  };
  const bool has_authority = fs::exists(folder / "etcd-ca.pem");
  const Credentials authority = has_authority ? renew_authority({read_small_file(folder / "etcd-ca.pem"),
                                                                 read_small_file(folder / "etcd-ca-key.pem")})
                                              : new_authority();
  add(folder / "etcd-ca", authority);
  add(folder / "node", issue_certificate(authority, "flowfabric node"));
  for (const Member& member : members) {
    const fs::path own = folder / member.name;
    files.push_back({own / "etcd-ca.pem", authority.certificate});
    add(own / "etcd", issue_certificate(authority, member.name, {member.bare_host()}));
    files.push_back({own / "etcd.env", settings_of(member, members)});
  }
  return files;
}

void write_files(const std::vector<NewFile>& files) {
  for (const auto& [path, text] : files) {
    fs::create_directories(path.parent_path());
    replace_file(path, text);
  }
}

}  // namespace ff
