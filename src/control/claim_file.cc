#include "control/claim_file.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "control/memory_copy.h"
#include "control/replace_file.h"

namespace ff {

using nlohmann::json;

namespace {

json encode_processes(const ServerProcesses& processes) {
  json list = json::array();
  for (const auto& [id, id_space] : processes) list.push_back({id, id_space});
  return list;
}

// Older files have the ids alone.
ServerProcesses decode_processes(const json& list) {
  ServerProcesses processes;
  for (const json& one : list)
    processes.insert(one.is_array() ? ServerProcess{one.at(0), one.at(1)} : ServerProcess{one.get<pid_t>()});
  return processes;
}

HeldClaim decode_claim(json row, bool is_doubted) {
  if (row.size() == 6) row.insert(row.end(), {false, json::array()});  // As version 0.3.0 wrote it.
  if (row.size() == 8) row.push_back(false);
  if (row.size() == 9) row.push_back(EtcdRevision::kNone);
  if (row.size() == 10) row.push_back(json::array());
  if (row.size() == 11) row.push_back(false);
  if (row.size() == 12) row.push_back(HeldClaim::kUnknownServer);
  const bool is_leased = row.at(11);
  HeldClaim claim{.claimant = {row.at(2), row.at(3), decode_processes(row.at(7)), row.at(8)},
                  .ttl_s = row.at(4),
                  .confirmed = is_leased || row.at(6),
                  .checked = is_leased,
                  .is_doubted = is_doubted && !is_leased,
                  .unread = row.at(9),
                  .is_leased = is_leased,
                  .server = row.at(12)};
  for (const json& target : row.at(10))
    claim.targets.push_back(Endpoint::parse(target.get<std::string>()).value());
  if (row.at(5) && !claim.claimant.has_ended()) claim.renew();
  return claim;
}

}  // namespace

ClaimedPorts ports_of(const HeldClaims& claims) {
  ClaimedPorts ports;
  for (const auto& [port, claim] : claims) {
    if (claim.ends == HeldClaim::kEnded) {
      if (claim.confirmed) ports.ended[claim.claimant.backend].push_back(port.port);
      continue;
    }
    if (claim.is_dormant) continue;
    ClaimedTarget& target = ports.targets[port] = {claim.targets, claim.server, claim.targeted_at};
    if (claim.claimant.are_all_seen()) {
      for (const ServerProcess& process : claim.claimant.processes) target.processes.push_back(process.id);
    }
    ports.all[claim.claimant.backend].push_back(port.port);
  }
  return ports;
}

ClaimFile::ClaimFile(const std::filesystem::path& state_dir, NodeId host)
    : path_(state_dir / "claims.json"),
      doubted_path_(state_dir / "claims.doubted.json"),
      lock_path_(state_dir / "claims.lock"),
      host_(host) {}

// Where the lock's file cannot be made, no other process has it either.
bool ClaimFile::try_to_own() {
  const int file = open(lock_path_.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600);
  return file < 0 || flock(lock_.emplace(file).get(), LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK;
}

HeldClaims ClaimFile::load() {
  const bool is_copy_doubted = latest_of(path_) == path_ && latest_of(doubted_path_) != doubted_path_;
  std::ifstream file;
  if (!is_copy_doubted) file.open(latest_of(path_));
  const bool doubted = !file.is_open();
  if (doubted) file.open(latest_of(doubted_path_));
  if (!file.is_open()) return {};
  const auto attempt = [this](auto read) {
    try {
      read();
    } catch (const std::exception& error) {
      if (!std::exchange(is_damaged_, true)) spdlog::warn("{}: {}", path_.string(), error.what());
    }
  };
  HeldClaims claims;
  attempt([&] {
    const json stored = json::parse(file);
    if (stored.at("host") != host_) return;
    for (const json& row : stored.at("claims"))
      attempt([&] { claims[{row.at(0), row.at(1)}] = decode_claim(row, doubted); });
    for (const json& port : stored.value("lapsed", json::array())) {
      const auto claim = claims.find({port.at(0), port.at(1)});
      if (claim == claims.end() || claim->second.claimant.has_ended()) continue;
      claim->second.ends = HeldClaim::Clock::now();
      claim->second.is_dormant = true;
    }
  });
  return claims;
}

void ClaimFile::save(const HeldClaims& claims) const {
  json rows = json::array();
  json lapsed = json::array();
  for (const auto& [port, claim] : claims) {
    const auto& [backend, owner, processes, are_visible] = claim.claimant;
    json targets = json::array();
    for (const Endpoint& target : claim.targets) targets.push_back(target.to_string());
    const bool is_sure = claim.confirmed && !(claim.is_doubted && claim.is_live());
    rows.push_back({port.service, port.port, backend, owner, claim.ttl_s, claim.is_live(), is_sure,
                    encode_processes(processes), are_visible, claim.unread, targets, claim.is_leased,
                    claim.server});
    if (claim.has_lapsed()) lapsed.push_back({port.service, port.port});
  }
  const std::string text = json{{"host", host_}, {"claims", std::move(rows)}, {"lapsed", lapsed}}.dump();
  replace_file(path_, text);
  replace_memory_copy(path_, text);
  remove(doubted_path_);
  remove(latest_of(doubted_path_));
}

void ClaimFile::doubt() const {
  for (const std::filesystem::path& file : {latest_of(path_), path_}) {
    if (exists(file)) rename(file, file.parent_path() / doubted_path_.filename());
  }
}

}  // namespace ff
