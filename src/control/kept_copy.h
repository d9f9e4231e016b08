// A node's copy of something in etcd, from which it restarts while etcd is out of reach. etcd may not change
// again for months, so a copy that a full disk has refused is written as soon as there is room.
#pragma once

#include <filesystem>
#include <string>
#include <thread>

namespace ff {

class KeptCopy {
 public:
  explicit KeptCopy(std::filesystem::path path) : path_(std::move(path)) {}

  // A failure is only logged.
  void write(const std::string& text);
  void remove();
  // For a copy whose loss would harm players. It sets room aside in a file of its own, for the time when the
  // disk is full. A disk that takes nothing at all leaves the copy beside a table that has moved to memory,
  // so read it from latest_of() its path.
  void keep_room();

 private:
  void try_later(const std::string& text);
  bool write_in_room(const std::string& text) const;

  std::filesystem::path path_;
  bool keeps_room_ = false;
  std::jthread retrier_;
};

}  // namespace ff
