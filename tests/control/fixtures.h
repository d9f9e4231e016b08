// What the control plane's tests share: scratch folders, node files, and real etcd members on loopback.
#pragma once

#include <sys/types.h>

#include <functional>

#include "control/config/config.h"

namespace ff::test {

class Scratch {
 public:
  Scratch();  // With a fresh fabric.key.
  ~Scratch();

  std::filesystem::path operator/(const std::string& name) const { return path_ / name; }
  std::filesystem::path write(const std::string& name, std::string_view text) const;

 private:
  std::filesystem::path path_;
};

// On an address in 127.0.0.0/8 that belongs to this process, so that tests can run side by side.
Endpoint free_endpoint();

// False if it has not come true within a time that no healthy run comes near.
bool eventually(const std::function<bool()>& condition);
// For a tight deadline, which a stall of the machine cannot use up.
bool within(Duration limit, const std::function<bool()>& condition);

std::string forwarder_file(const std::vector<std::string>& etcd, int site = 0, int number = 0);
// With the backends b0 and b1.
std::string agent_file(const std::vector<std::string>& etcd, int site = 0, const std::string& name = "h0");
std::string replaced(std::string text, std::string_view from, std::string_view to);

class EtcdCluster {
 public:
  // With --client-cert-auth among the `flags`, clients use https.
  explicit EtcdCluster(size_t members = 1, std::vector<std::string> flags = {});
  ~EtcdCluster();

  std::vector<std::string> urls() const;
  Endpoint address(size_t member) const { return members_[member].client; }
  std::vector<pid_t> processes() const;
  void start(size_t member, const std::vector<std::string>& more_flags = {});
  // etcd's own recovery for when the others are lost for good. It keeps the cluster's id.
  void force_the_first_apart();
  void force_down_to_the_first();
  void add_the_second();
  // By way of the first, as `etcdctl member remove` does.
  void remove(size_t member);
  void crash(size_t member);
  void freeze(size_t member) const;
  void wipe(size_t member) const;
  std::filesystem::path disk(size_t member) const;

 private:
  struct Member {
    Endpoint client = free_endpoint();
    Endpoint peer = free_endpoint();
    pid_t process = 0;
  };

  void stop_the_first();

  Scratch folder_;
  std::vector<std::string> flags_;
  std::vector<Member> members_;
};

}  // namespace ff::test
