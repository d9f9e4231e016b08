#include <exception>
#include <iostream>

#include "commands.h"
#include "control/config/toml_reader.h"

namespace ff::cli {
namespace {

// Whoever stops short of a command is shown the choices.
std::string explain(const CLI::App* app, const CLI::Error& error) {
  const bool stopped_short = error.what() == std::string(CLI::RequiredError::Subcommand(1).what());
  return stopped_short ? app->help() : CLI::FailureMessage::simple(app, error);
}

int run(int argc, char** argv) {
  CLI::App app{"An anycast layer-4 load balancer that keeps connections through the loss of a site."};
  app.set_version_flag("--version", "flowfabric " FLOWFABRIC_VERSION);
  app.require_subcommand(1);
  app.failure_message(explain);

  add_node_commands(app);
  add_setup_commands(app);
  add_inspect_commands(app);
  add_backend_commands(app);
  add_site_commands(app);
  add_drill_command(app);
  add_simulate(app);
  add_lab_commands(app);

  try {
    app.parse(argc, argv);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kBadInput;
  }
  return 0;
}

}  // namespace
}  // namespace ff::cli

int main(int argc, char** argv) {
  try {
    return ff::cli::run(argc, argv);
  } catch (const ff::InputError& error) {
    std::cerr << error.what() << '\n';
    return ff::cli::kBadInput;
  } catch (const std::exception& error) {
    std::cerr << "flowfabric: " << error.what() << '\n';
    return ff::cli::kFailed;
  }
}
