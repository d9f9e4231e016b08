#include "control/registry/identity_file.h"

#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <spdlog/spdlog.h>

#include "control/replace_file.h"

namespace ff {
namespace {

constexpr std::string_view kFile = "identity";
constexpr const char* kGuess = ", by a guess\n";

std::string start_for(NodeId id) { return fmt::format("node {} of fabric ", fmt::underlying(id)); }

}  // namespace

std::optional<Identity> load_identity(const AgentConfig& config, NodeId id) {
  try {
    const std::string text = read_small_file(config.state_dir / kFile);
    absl::string_view rest = text;
    Identity identity{.is_a_guess = absl::ConsumeSuffix(&rest, kGuess)};
    const bool is_whole = identity.is_a_guess || absl::ConsumeSuffix(&rest, "\n");
    if (is_whole && absl::ConsumePrefix(&rest, start_for(id)) && absl::SimpleAtoi(rest, &identity.fabric))
      return identity;
  } catch (const InputError& error) {
    spdlog::debug("{}", error.what());
  }
  return std::nullopt;
}

void store_identity(const AgentConfig& config, NodeId id, Identity identity) {
  try {
    replace_file(config.state_dir / kFile,
                 fmt::format("{}{}{}", start_for(id), identity.fabric, identity.is_a_guess ? kGuess : "\n"));
  } catch (const std::exception& error) {
    spdlog::warn("{}", error.what());
  }
}

}  // namespace ff
