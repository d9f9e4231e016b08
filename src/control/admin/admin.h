// What the admin port serves. Questions for the state machine wait in a queue until the packet thread comes
// by, and the answers are turned into text on the background thread.
#pragma once

#include <boost/asio/steady_timer.hpp>
#include <mutex>

#include "control/admin/endings.h"
#include "control/admin/event_log.h"
#include "control/admin/handover_watch.h"
#include "control/admin/node_status.h"
#include "control/admin/server.h"
#include "control/entrances.h"

namespace ff {

// A node's state machine, as the admin port sees it. Only the packet thread calls it.
struct Inspector {
  std::function<std::variant<ForwarderStatus, AgentStatus>()> status;
  std::function<ControlStatus()> control;
  std::function<nlohmann::json(const Flow&)> flow;
  std::vector<const EndingLog*> endings;
  std::function<HostSample()> sample;
  std::function<Entrances(size_t from)> entrances;
  std::function<uint8_t(const std::string& owner)> match_tag;
};

class Admin {
 public:
  // `reload` runs on the background thread, and returns why it refused, if it did.
  Admin(Background& background, const Config& config, const Endpoint& address, std::function<void()> wake,
        std::function<std::string()> reload, AdminServer::Handler claims = {},
        std::function<CopyReport(bool with_entries)> copy = {});

  // On the packet thread. Anybody on the machine may ask, so this takes only a share of that thread's time.
  void answer(const Inspector& inspector);
  // On the background thread.
  void set_keys(const std::vector<ClusterKey>& keys) { server_.set_keys(keys); }
  HandoverWatch& handovers() { return handovers_; }

 private:
  using Question = std::function<void(const Inspector&)>;

  // Each has a queue, so that searches of whole tables do not crowd out the rest.
  enum class Cost : uint8_t { kSmall, kSearch };

  void ask(Question question, Cost cost = Cost::kSmall);
  std::optional<Question> take_question();
  void wake_at(Time time);
  void with_status(std::function<void(const nlohmann::json&)> use, bool with_verdicts = false);
  void route(const AdminRequest& request, AdminServer::Reply reply);
  void serve_flow(const AdminRequest& request, AdminServer::Reply reply);
  void serve_endings(const AdminRequest& request, AdminServer::Reply reply);
  void serve_server_id(const AdminRequest& request, AdminServer::Reply reply);
  void serve_targets(AdminServer::Reply reply);
  void serve_networks(const AdminRequest& request, AdminServer::Reply reply);
  void serve_busiest(AdminServer::Reply reply);
  void serve_reload(const AdminRequest& request, const AdminServer::Reply& reply);
  void look_for_events();

  Background& background_;
  const std::filesystem::path path_;
  std::function<void()> wake_;
  std::function<std::string()> reload_;
  AdminServer::Handler claims_;  // Only an agent has one.
  std::function<CopyReport(bool)> copy_;
  HandoverWatch handovers_;
  EventLog events_;
  HostNames host_names_;
  boost::asio::steady_timer timer_;
  boost::asio::steady_timer rest_;
  std::mutex mutex_;
  std::array<std::deque<Question>, 2> questions_;  // By cost.
  size_t turn_ = 0;
  Time answers_at_{};  // The packet thread's.
  Time woken_at_{};    // Likewise.
  AdminServer server_;
};

}  // namespace ff
