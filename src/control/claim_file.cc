#include "control/claim_file.h"

#include <fcntl.h>
#include <sodium.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>

#include <bit>
#include <fstream>
#include <nlohmann/json.hpp>

#include "control/kubernetes/pod.h"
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
  // Until version 0.6.0, any claim shared its target.
  if (row.size() == 13) row.push_back(!row.at(10).empty());
  const bool is_leased = row.at(11);
  HeldClaim claim{.claimant = {row.at(2), row.at(3), decode_processes(row.at(7)), row.at(8)},
                  .ttl_s = row.at(4),
                  .confirmed = is_leased || row.at(6),
                  .checked = is_leased,
                  .is_doubted = is_doubted && !is_leased,
                  .unread = row.at(9),
                  .is_shared = row.at(13),
                  .is_leased = is_leased,
                  .server = row.at(12)};
  for (const json& target : row.at(10))
    claim.targets.push_back(Endpoint::parse(target.get<std::string>()).value());
  if (row.at(5) && !claim.claimant.has_ended()) claim.renew();
  return claim;
}

void decode_ends(const json& stored, HeldClaims& claims) {
  for (const json& port : stored.value("lapsed", json::array())) {
    const auto claim = claims.find({port.at(0), port.at(1)});
    if (claim == claims.end() || claim->second.claimant.has_ended()) continue;
    claim->second.ends = HeldClaim::Clock::now();
    claim->second.is_dormant = true;
  }
  for (const json& row : stored.value("vanished", json::array())) {
    if (const auto claim = claims.find({row.at(0), row.at(1)}); claim != claims.end())
      claim->second.vanished_after = HeldClaim::kEnded + HeldClaim::Clock::duration{row.at(2)};
  }
}

// Older files have no checksum.
json read_checked(const std::filesystem::path& path) {
  json book = json::parse(std::ifstream(path));
  const json sum = book["checksum"];
  book.erase("checksum");
  if (sum.is_null() ? !book.contains("claims") : sum != hash_of_text(book.dump()))
    throw std::runtime_error("its checksum is wrong");
  return book;
}

std::string with_checksum(const json& book) {
  std::string text = book.dump();
  return text.insert(1, fmt::format(R"("checksum":{},)", hash_of_text(text)));
}

json read_either(const std::filesystem::path& path, const std::filesystem::path& spare) {
  try {
    return read_checked(path);
  } catch (const std::exception& error) {
    spdlog::warn("{} cannot be used, so its spare copy is read: {}", path.string(), error.what());
    return read_checked(spare);
  }
}

}  // namespace

uint64_t hash_of_text(std::string_view text) {
  std::array<unsigned char, crypto_shorthash_BYTES> hash{};
  constexpr std::array<unsigned char, crypto_shorthash_KEYBYTES> kNoKey{};
  const std::vector<unsigned char> bytes(text.begin(), text.end());
  crypto_shorthash(hash.data(), bytes.data(), bytes.size(), kNoKey.data());
  return std::bit_cast<uint64_t>(hash);
}

ClaimedPorts ports_of(const HeldClaims& claims) {
  ClaimedPorts ports;
  for (const auto& [port, claim] : claims) {
    if (claim.ends == HeldClaim::kEnded) {
      if (claim.confirmed && claim.targets.empty()) ports.ended[claim.claimant.backend].push_back(port.port);
      if (claim.confirmed) ports.ended_targets[port] = {.targets = claim.targets, .server = claim.server};
      continue;
    }
    if (claim.is_dormant) continue;
    ClaimedTarget& target =
        ports.targets[port] = {claim.targets, claim.is_shared, claim.server, claim.targeted_at};
    // A pod listens without waiting for its claim, and the agent may hear late that the last one has gone.
    target.ends_with_socket =
        claim.claimant.is_nameless() || !kubernetes::pod_of_owner(claim.claimant.owner).empty();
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
      spare_path_(state_dir / "claims.spare.json"),
      lock_path_(state_dir / "claims.lock"),
      host_(host) {}

// Where the lock's file cannot be made, no other process has it either.
bool ClaimFile::try_to_own() {
  const int file = open(lock_path_.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600);
  return file < 0 || flock(lock_.emplace(file).get(), LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK;
}

HeldClaims ClaimFile::load() {
  const bool is_copy_doubted = latest_of(path_) == path_ && latest_of(doubted_path_) != doubted_path_;
  std::error_code ignored;
  const bool doubted =
      is_copy_doubted || (!exists(latest_of(path_), ignored) && exists(latest_of(doubted_path_), ignored));
  const std::filesystem::path file = latest_of(doubted ? doubted_path_ : path_);
  if (!exists(file, ignored) && !exists(spare_path_, ignored)) return {};
  const auto attempt = [this](auto read) {
    try {
      read();
    } catch (const std::exception& error) {
      if (!std::exchange(is_damaged_, true))
        spdlog::error("{} is damaged, so its servers must claim their ports again: {}", path_.string(),
                      error.what());
    }
  };
  HeldClaims claims;
  attempt([&] {
    const json stored = read_either(file, spare_path_);
    if (stored.at("host") != host_) return;
    for (const json& row : stored.at("claims"))
      attempt([&] { claims[{row.at(0), row.at(1)}] = decode_claim(row, doubted); });
    decode_ends(stored, claims);
    // Version 0.5.0 kept none.
    if (!doubted && !exists(spare_path_, ignored)) std::ofstream(spare_path_) << with_checksum(stored);
  });
  return claims;
}

void ClaimFile::save(const HeldClaims& claims) const {
  json rows = json::array();
  json lapsed = json::array();
  json vanished = json::array();
  for (const auto& [port, claim] : claims) {
    const auto& [backend, owner, processes, are_visible] = claim.claimant;
    json targets = json::array();
    for (const Endpoint& target : claim.targets) targets.push_back(target.to_string());
    const bool is_sure = claim.confirmed && !(claim.is_doubted && claim.is_live());
    rows.push_back({port.service, port.port, backend, owner, claim.ttl_s, claim.is_live(), is_sure,
                    encode_processes(processes), are_visible, claim.unread, targets, claim.is_leased,
                    claim.server, claim.is_shared});
    if (claim.has_lapsed()) lapsed.push_back({port.service, port.port});
    if (claim.vanished_after != HeldClaim::kEnded)
      vanished.push_back({port.service, port.port, (claim.vanished_after - HeldClaim::kEnded).count()});
  }
  const std::string text = with_checksum(
      {{"host", host_}, {"claims", std::move(rows)}, {"lapsed", lapsed}, {"vanished", vanished}});
  replace_file(path_, text);
  replace_memory_copy(path_, text);
  // It needs no sync, since a reboot ends the claims. One that is cut short fails its check.
  remove(spare_path_);
  std::ofstream(spare_path_) << text;
  remove(doubted_path_);
  remove(latest_of(doubted_path_));
}

void ClaimFile::doubt() const {
  for (const std::filesystem::path& file : {latest_of(path_), path_}) {
    std::error_code ignored;  // A claim must end though the disk is read-only.
    rename(file, file.parent_path() / doubted_path_.filename(), ignored);
  }
}

}  // namespace ff
