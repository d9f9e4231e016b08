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
  std::vector<std::string> etcd{"http://127.0.0.1:2379"};
};

// A key, and a forwarder's and an agent's file for each site. It overwrites nothing, and if the files would
// not be valid it leaves none. Returns their paths, the key's first.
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
