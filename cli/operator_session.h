// What the operator's commands share: their options, and their way to etcd and the nodes.
#pragma once

#include <CLI/CLI.hpp>

#include "control/operate/confirmers.h"
#include "control/operate/safety.h"

namespace ff::cli {

struct OperatorOptions {
  std::string config;
  bool json = false;
  bool force = false;
  bool wait = false;
  double timeout_s = 0;
  std::string target;
};

struct Session {
  explicit Session(const OperatorOptions& given);

  // The file's configuration, with the services that are in force.
  Config with_applied_services() const;
  // etcd's record, and what the forwarders in reach say.
  Survey survey();
  // For what must work in an outage: an etcd that is silent or unusable only narrows it.
  Survey survey_what_answers();
  // The parts of the target, which must look like `form`, such as "SITE/HOST[/BACKEND]".
  std::vector<std::string> target_parts(std::string_view form, size_t fewest, size_t most) const;
  // Throws if the site is being removed, which could then never end.
  void require_member(SiteId site);
  // Throws unless the operator has overruled it.
  void heed(const Objection& objection) const;
  // The same, once a node that has only just stopped has had the time to be declared dead.
  void heed_patiently(const std::function<Objection()>& look) const;
  // Calls `attempt` until it has written its change, each time with etcd's record read anew.
  void change(Survey& survey, const std::function<bool()>& attempt);
  // Throws if the forwarders do not follow the etcd that has answered, up to this session's writes and
  // `written`.
  void confirm(EtcdRevision written = EtcdRevision::kNone);
  // After a change, which stands even if this fails.
  void trim_log();
  // Confirms what was done, and says it: `text`, or `facts` as JSON.
  void report(const std::string& text, nlohmann::json facts = nlohmann::json::object());
  // For what holds even though no forwarder follows etcd.
  void report_unconfirmed(const std::string& text, nlohmann::json facts) const;

  const OperatorOptions& options;
  Config config;
  Operator operations;
  Surveyor surveyor;
  Confirmers confirmers{config, surveyor.admins()};
  std::optional<EtcdRevision> confirmed;
};

// A subcommand, to which more options can be added.
class OperatorCommand {
 public:
  OperatorCommand(CLI::App* command, OperatorOptions* options) : command_(command), options_(options) {}

  OperatorCommand& target(const std::string& description, bool required = true);
  OperatorCommand& forceable();
  OperatorCommand& waitable();
  CLI::App* operator->() const { return command_; }

 private:
  CLI::App* command_;
  OperatorOptions* options_;
};

// Unless given, the option is $FLOWFABRIC_CONFIG, or else the file that the package's unit reads on this
// host.
void default_to_own_file(CLI::Option& option);

// It takes --config and --json, and runs in a session.
OperatorCommand add_operator_command(CLI::App& parent, const std::string& name,
                                     const std::string& description, std::function<void(Session&)> run);

struct DrainProgress {
  std::optional<uint64_t> left;  // Nothing if a node does not answer.
  bool heard = false;            // Every node has learnt of the drain.
  uint64_t claims = 0;           // Claimed ports, which go on drawing players.
};

// Shows the drain's progress once, or with --wait until `measure` finds nothing left, in `unit`.
void follow_drain(Session& session, const std::string& unit, const std::function<DrainProgress()>& measure);

}  // namespace ff::cli
