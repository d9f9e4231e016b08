#include "node/former_address.h"

#include <spdlog/spdlog.h>

#include "control/config/key_file.h"
#include "control/replace_file.h"
#include "io/signals.h"

namespace ff {
namespace {

constexpr const char* kFormerAddress = "former_address";  // The file, and the socket that is handed over.

}  // namespace

std::optional<Endpoint> FormerAddress::read(const std::filesystem::path& state_dir) {
  const std::filesystem::path path = state_dir / kFormerAddress;
  return exists(path) ? Endpoint::parse(read_small_file(path)) : std::nullopt;
}

void FormerAddress::record(const Config& config) {
  const std::filesystem::path path = config.agent.state_dir / kFormerAddress;
  if (read(config.agent.state_dir) == config.former_address) return;
  config.former_address ? replace_file(path, config.former_address->to_string()) : void(remove(path));
}

FormerAddress::FormerAddress(const Config& config, Inheritance& inheritance)
    : state_dir_(config.agent.state_dir), inheritance_(inheritance) {
  if (!config.former_address) return;
  try {
    socket_.emplace(
        inheritance.open(kFormerAddress, [&] { return UdpSocket::bind(*config.former_address); }));
  } catch (const std::system_error& error) {
    spdlog::warn("this agent no longer reads at its former address: {}", error.what());
    give_up();
  }
}

void FormerAddress::give_up() {
  socket_.reset();
  inheritance_.remove(kFormerAddress);
  // The disk may be slow. If this fails, the next agent only reads there for a while.
  start_without_signals([path = state_dir_ / kFormerAddress] { unlink(path.c_str()); }).detach();
}

}  // namespace ff
