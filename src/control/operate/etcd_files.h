// The certificates and settings with which etcd runs behind TLS, and admits only the fabric's nodes.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace ff {

struct NewFile {
  std::filesystem::path path;
  std::string text;
};

// For members with these https URLs:
//
//     etcd-ca.pem, etcd-ca-key.pem    the authority, unless `folder` has one already
//     node.pem, node-key.pem          the nodes' client certificate
//     etcd0/, etcd1/, ...             each member's certificates, and its /etc/default/etcd
//
// Throws InputError for a URL that cannot be a member's.
std::vector<NewFile> etcd_files(const std::filesystem::path& folder, const std::vector<std::string>& urls);

// Only their owner can read them.
void write_files(const std::vector<NewFile>& files);

}  // namespace ff
