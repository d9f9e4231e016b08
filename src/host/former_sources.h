// connect() binds a wildcard UDP socket to the address that the source rules give it, which is its service's
// first. The services may change, but the socket keeps that address. So the host keeps it too, and looks for
// sockets there, until none has it.
#pragma once

#include <filesystem>
#include <vector>

#include "packet/address.h"
#include "packet/time.h"

namespace ff {

class FormerSources {
 public:
  explicit FormerSources(const std::filesystem::path& state_dir);

  // `present` are those that the rules give now.
  void follow(const std::vector<IpAddress>& present);
  const std::vector<IpAddress>& addresses() const { return former_; }

 private:
  const std::filesystem::path path_;
  std::vector<IpAddress> known_;  // The present and the former ones, as in the file.
  std::vector<IpAddress> former_;
  Time look_at_{};
};

}  // namespace ff
