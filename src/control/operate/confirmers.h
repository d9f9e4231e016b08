// An etcd that was restored or copied answers like the real one. The forwarders know which history the fabric
// follows, so the commands ask them.
#pragma once

#include "control/operate/admin_client.h"
#include "control/registry/etcd_copy.h"
#include "control/registry/operator.h"

namespace ff {

class Confirmers {
 public:
  Confirmers(const Config& config, AdminClient& admins) : config_(config), admins_(admins) {}

  // Waits until a forwarder has read this etcd up to `written`. If no admin port answers, it calls them
  // through etcd itself. Throws Refused if some are registered and none does.
  void confirm(Operator& operations, EtcdRevision written);

  struct Newest {
    CopyReport copy;
    std::vector<std::string> silent{};     // The forwarders that it lists and that may know more.
    std::vector<std::string> following{};  // Those that still follow an etcd.
  };
  // It begins at the configuration's own forwarder, and throws if that has no copy.
  Newest find_newest_copy();

 private:
  struct Confirmer {
    std::string name;
    NodeInfo node;
    std::optional<Endpoint> admin;
    std::optional<CopyReport> report{};
  };

  std::vector<Confirmer> forwarders_in(const etcd::Outcome& stored) const;
  void ask(std::vector<Confirmer>& confirmers, absl::FunctionRef<bool(const CopyReport&)> is_enough);
  CopyReport fetch_copy(const Endpoint& admin);

  const Config& config_;
  AdminClient& admins_;
};

}  // namespace ff
