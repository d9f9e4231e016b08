// The admin port's HTTP. It runs on the background thread, and must be destroyed after that has stopped.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "control/background.h"
#include "control/config/config.h"

namespace ff {

struct AdminRequest {
  bool post = false;
  std::string path;
  std::map<std::string, std::string> query;
  bool is_signed = false;      // By a command that has the key.
  std::string only_service{};  // Its token is good for no other.

  bool is_about_claims() const { return post && (path == "/claim" || path == "/release"); }
  bool may_touch(const Service& service) const {
    return only_service.empty() || std::ranges::count(token_names_of(service), only_service) > 0;
  }
};

struct AdminResponse {
  unsigned status = 200;
  std::string body;
  std::string type = "text/plain; charset=utf-8";
};

class AdminServer {
 public:
  // Call it on the background thread. If it is not called soon, the client is told so.
  using Reply = std::function<void(AdminResponse)>;
  using Handler = std::function<void(const AdminRequest&, Reply)>;

  // A POST needs the change token of one of the keys, or for claims the claim token. All else needs the read
  // or change token, unless `address` is loopback. A SignedCall may do anything. With
  // `remote_commands` it also listens at the node's own address, where it takes only signed GETs.
  AdminServer(Background& background, const Endpoint& address, const Config& config, const Handler& handler);

  // On the background thread.
  void set_keys(const std::vector<ClusterKey>& keys);

 private:
  struct Listener;
  std::vector<std::shared_ptr<Listener>> listeners_;
};

}  // namespace ff
