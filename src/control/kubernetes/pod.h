// A pod asks for ports by its annotations. This reads them, and words what is written back.
#pragma once

#include <nlohmann/json.hpp>
#include <set>

#include "control/config/config.h"

namespace ff::kubernetes {

struct PodPort {
  std::string owner;  // Of its claim.
  std::string word;   // As the annotation has it.
  Targets targets;
};

struct PodWish {
  uint16_t backend = 0;
  std::vector<PodPort> ports{};
  bool lacks_address = false;  // It asks for ports, but they cannot be named yet.
  std::string warning{};       // It asks for none, but may have meant to.
};

// Throws InputError, with words for the pod's author.
PodWish read_wish(const Config& config, const nlohmann::json& pod);
// Its containers have ended for good, and its address may be another's.
bool has_ended(const nlohmann::json& pod);
// Its status lists IP addresses, and lacks that of one of these.
bool has_left_address(const nlohmann::json& pod, const Targets& targets);
// Its status is from before this machine's boot, so its IP addresses may be other pods' by now.
bool is_of_an_earlier_boot(const nlohmann::json& pod);
// The uid of the pod that a claim is for, or an empty string.
std::string pod_of_owner(std::string_view owner);

struct ApiWrite {
  std::string path;
  nlohmann::json body;
  bool is_patch = true;
  bool is_unseen = false;  // The agent does not watch its object, so would not notice that it is lacking.

  bool operator==(const ApiWrite&) const = default;
};

using PodAddresses = std::map<std::string, std::string>;  // By annotation.

// `ports` are those that `wish`'s have been given.
PodAddresses addresses_for(const Config& config, const PodWish& wish, const std::vector<uint16_t>& ports);
// Those that the pod shows, or none unless each is at one of these ports.
PodAddresses addresses_within(const nlohmann::json& pod, const std::set<uint16_t>& ports);
// What puts the addresses on the pod and on its GameServer, and removes any others. Their order matters.
std::vector<ApiWrite> address_writes(const nlohmann::json& pod, const PodAddresses& addresses);
ApiWrite warning_event(const nlohmann::json& pod, std::string_view reason, std::string_view message);

}  // namespace ff::kubernetes
