#include "program.h"

#include <fcntl.h>
#include <unistd.h>

#include <exception>
#include <iostream>

#include "control/config/toml_reader.h"

namespace ff::cli {
namespace {

// Whoever stops short of a command is shown the choices.
std::string explain(const CLI::App* app, const CLI::Error& error) {
  const bool stopped_short = error.what() == std::string(CLI::RequiredError::Subcommand(1).what());
  return stopped_short ? app->help() : CLI::FailureMessage::simple(app, error);
}

// Or the first file that stays open would get a closed one's number, and with it the log.
void open_standard_streams() {
  for (int stream = STDIN_FILENO; stream <= STDERR_FILENO; ++stream) {
    if (fcntl(stream, F_GETFD) < 0) open("/dev/null", O_RDWR);  // NOLINT(android-cloexec-open)
  }
}

}  // namespace

int run_program(int argc, char** argv, void (*add_commands)(CLI::App&)) {
  open_standard_streams();
  CLI::App app{"An anycast layer-4 load balancer that keeps connections through the loss of a site.",
               "flowfabric"};
  app.set_version_flag("--version", "flowfabric " FLOWFABRIC_VERSION);
  app.require_subcommand(1);
  app.failure_message(explain);
  try {
    add_commands(app);
    app.parse(argc, argv);
    return 0;
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kBadInput;
  } catch (const InputError& error) {
    std::cerr << error.what() << '\n';
    return kBadInput;
  } catch (const std::exception& error) {
    std::cerr << "flowfabric: " << error.what() << '\n';
    return kFailed;
  }
}

}  // namespace ff::cli
