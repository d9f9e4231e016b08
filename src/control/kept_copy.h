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

 private:
  void try_later(const std::string& text);

  std::filesystem::path path_;
  std::jthread retrier_;
};

}  // namespace ff
