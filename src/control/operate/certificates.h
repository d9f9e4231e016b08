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
// With the same name and key, so that what it has signed stays valid. One that another has signed is that
// one's to renew, and comes back as it is.
Credentials renew_authority(const Credentials& authority);
// For a client, and with `hosts` (IP addresses or names) for a server too. Throws InputError if the
// authority cannot be read, or a host cannot be named in a certificate.
Credentials issue_certificate(const Credentials& authority, const std::string& name,
                              const std::vector<std::string>& hosts = {});

}  // namespace ff
