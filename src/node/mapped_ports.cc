#include "node/mapped_ports.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "kernel/host_maps.h"

namespace ff {
namespace {

// A slow disk must not hold up the watch over the network, and a reboot ends every flow anyway.
void write_unsynced(const std::filesystem::path& path, const std::string& text) {
  const std::filesystem::path draft = path.string() + ".new";
  std::ofstream file;
  file.exceptions(std::ios::failbit | std::ios::badbit);
  file.open(draft);
  file << text;
  file.close();
  std::filesystem::rename(draft, path);
}

}  // namespace

MappedPorts::MappedPorts(const BpfObject& programs, const std::filesystem::path& state_dir)
    : ports_(programs.map<Endpoint, uint16_t>("mapped_map")),
      changes_(programs.map<uint32_t, uint64_t>("mappings_map")),
      file_(state_dir / "mapped-ports") {
  std::ifstream lines(file_);
  std::string text;
  for (uint16_t port = 0; lines >> text >> port;) {
    if (const std::optional<Endpoint> service = Endpoint::parse(text)) saved_[*service] = port;
  }
}

std::optional<uint16_t> MappedPorts::recall(const Endpoint& service) {
  const auto found = saved_.find(service);
  if (found == saved_.end()) return std::nullopt;
  ports_.put(service, found->second);
  return found->second;
}

void MappedPorts::correct(uint16_t port, const Endpoint& guessed, const Endpoint& asked) const {
  if (ports_.find(guessed) == port) ports_.erase(guessed);
  if (asked.port != port) ports_.try_put(asked, port);
  changes_.try_put(0, changes_.find(0).value_or(0) + 1);
}

void MappedPorts::save_if_changed() {
  const uint64_t changes = changes_.at(0);
  if (changes == changes_saved_) return;
  Ports ports;
  std::string text;
  bool has_news = false;
  for (const auto& [service, port] : ports_.entries(bpf::kMostMappedPorts)) {
    ports[service] = port;
    const auto known = saved_.find(service);
    has_news |= known == saved_.end() || known->second != port;
    text += fmt::format("{} {}\n", service.to_string(), port);
  }
  try {
    if (has_news) {
      write_unsynced(file_, text);
      saved_ = std::move(ports);
    }
    changes_saved_ = changes;
  } catch (const std::exception& error) {
    if (!std::exchange(has_warned_, true)) spdlog::warn("cannot note the mapped ports: {}", error.what());
  }
}

}  // namespace ff
