// Writes and extends node files.
#pragma once

#include "control/config/config.h"

namespace ff {

struct StarterSite {
  std::string name;
  IpAddress forwarder;
  IpAddress agent;
};

struct Starter {
  // With none, three sites that run on loopback and need no privileges.
  std::vector<StarterSite> sites;
  std::vector<std::string> service_addresses{"198.51.100.1"};
  std::vector<std::string> etcd;
  std::optional<size_t> copies{};
  std::optional<std::string> panels{};

  // Unless given: a member with TLS beside each site's forwarder, or a plain one on loopback.
  std::vector<std::string> etcd_urls() const;
  bool uses_tls() const;
};

// A key, and a forwarder's and an agent's file for each site, and etcd's files if it uses TLS. It
// overwrites nothing, and if the files would not be valid it leaves none. Returns the paths of the key and
// the nodes' files, in this order.
std::vector<std::filesystem::path> write_starter(const std::filesystem::path& folder, const Starter& starter);

struct NewBackend {
  std::string name;
  std::optional<std::string> service;
  std::optional<uint32_t> weight;
  std::optional<std::string> tcp_check;  // An address and port.
};

// The text of an agent's file with one more backend. Throws InputError if that is not valid.
std::string with_backend(const std::string& text, const std::filesystem::path& path,
                         const NewBackend& backend);

}  // namespace ff
