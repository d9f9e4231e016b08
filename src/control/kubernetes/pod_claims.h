// A pod cannot be trusted to release its port, and its game need not know of the fabric at all. So the agent
// follows its node's pods, and keeps a claim for each port that one asks for. It ends a claim only on the API
// server's word, so players go on while that is away. It has a thread of its own.
#pragma once

#include <future>

#include "control/claim_book.h"
#include "control/kubernetes/vanished_pods.h"
#include "control/kubernetes/writer.h"

namespace ff::kubernetes {

// Throws InputError unless this agent can follow pods.
void require_fit(const Config& config);

class PodClaims {
 public:
  // `on_cordon` is called from its thread. A host that has yet to join has no book and no claims, so its pods
  // lose the addresses that an earlier life gave them.
  PodClaims(std::shared_ptr<const Config> config, ClaimBook* book, std::function<void(bool)> on_cordon);

  void use(ClaimBook& book) { book_ = &book; }

  // As the last agent left it.
  static bool was_cordoned(const Config& config);
  void reload(std::shared_ptr<const Config> config) { config_ = std::move(config); }

 private:
  using Name = std::pair<uint16_t, std::string>;  // A claim's backend and owner.
  struct Live {
    uint16_t port;
    Targets targets;
    bool is_at_gate;
  };
  using LiveClaims = std::map<Name, Live>;

  void run(const std::stop_token& stop);
  void follow_cordon();
  void withdraw_addresses(const ObjectWatch::Objects& pods);
  void reconcile(const ObjectWatch::Objects& pods, const HeldClaims& claims);
  // Takes the pod's own out of `unwanted`.
  std::vector<ApiWrite> serve_pod(const nlohmann::json& pod, const LiveClaims& live,
                                  std::set<Name>& unwanted);
  void ask(const char* path, const Name& name, const Targets& targets = {});
  // True if a claim has changed.
  bool take_answers();

  std::atomic<std::shared_ptr<const Config>> config_;
  std::atomic<ClaimBook*> book_;
  const std::function<void(bool)> on_cordon_;
  bool is_cordoned_ = was_cordoned(*config_.load());
  Api api_;
  ObjectWatch pods_{api_, "/api/v1/pods?fieldSelector=spec.nodeName%3D" + api_.node()};
  ObjectWatch node_{api_, "/api/v1/nodes?fieldSelector=metadata.name%3D" + api_.node()};
  Writer writer_{api_};
  std::optional<VanishedPods> vanished_;
  std::map<Name, std::future<AdminResponse>> asked_;
  std::map<std::string, std::string> refusals_;  // The book's last, by pod.
  std::jthread worker_;
};

}  // namespace ff::kubernetes
