// A private certificate authority, and the certificates that it signs.
#pragma once

#include <string>
#include <vector>

namespace ff {

// Both in PEM.
struct Credentials {
  std::string certificate;
  std::string key;
};

Credentials new_authority();
// For a client, and with `hosts` (IP addresses or names) for a server too. Throws InputError if the
// authority cannot be read, or a host cannot be named in a certificate.
Credentials issue_certificate(const Credentials& authority, const std::string& name,
                              const std::vector<std::string>& hosts = {});

}  // namespace ff
