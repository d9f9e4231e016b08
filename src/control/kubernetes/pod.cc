#include "control/kubernetes/pod.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/time/clock.h>
#include <fmt/format.h>

#include <set>

namespace ff::kubernetes {
namespace {

using nlohmann::json;

constexpr const char* kServiceKey = "flowfabric/service";
constexpr const char* kPortKey = "flowfabric/port";
constexpr const char* kAddressKey = "flowfabric/address";
// Agones may call a GameServer ready before its kubelet has published the pod's address. An allocation that
// selects by this label waits for that.
constexpr const char* kReadyLabel = "flowfabric/ready";
constexpr std::string_view kOwnerPrefix = "kubernetes.";

json part_of(const json& object, const char* place) {
  return object.value(json::json_pointer(place), json::object());
}

PodAddresses addresses_on(const json& pod) {
  auto annotations = part_of(pod, "/metadata/annotations").get<PodAddresses>();
  std::erase_if(annotations, [](const auto& one) { return !one.first.starts_with(kAddressKey); });
  return annotations;
}

std::optional<json> game_server_of(const json& pod) {
  for (const json& owner : part_of(pod, "/metadata/ownerReferences")) {
    if (owner.at("kind") == "GameServer" && owner.at("apiVersion") == "agones.dev/v1") return owner;
  }
  return std::nullopt;
}

std::vector<json> declared_ports(const json& pod) {
  std::vector<json> ports;
  for (const json& container : pod.at("spec").at("containers")) {
    for (const json& port : part_of(container, "/ports")) ports.push_back(port);
  }
  return ports;
}

// Agones gives the game's port a host port, and none to its sidecar's.
std::string only_port(const json& pod) {
  std::set<int> all;
  std::set<int> published;
  for (const json& port : declared_ports(pod)) {
    all.insert(port.value("containerPort", 0));
    if (port.contains("hostPort")) published.insert(port.value("containerPort", 0));
  }
  if (published.size() != 1 && all.size() != 1)
    throw InputError(fmt::format("{}: missing, and the pod declares {} ports", kPortKey, all.size()));
  return std::to_string(*(published.empty() ? all : published).begin());
}

uint16_t port_called(const json& pod, const std::string& word) {
  if (uint32_t number = 0; absl::SimpleAtoi(word, &number) && number > 0 && number <= UINT16_MAX)
    return static_cast<uint16_t>(number);
  for (const json& port : declared_ports(pod)) {
    if (port.value("name", "") == word) return port.at("containerPort");
  }
  throw InputError(
      fmt::format("{}: {:?} is neither a port from 1 to 65535 nor the name of one of the pod's{}", kPortKey,
                  word.substr(0, 64),
                  game_server_of(pod) ? "; Agones passes on no names, so give its containerPort" : ""));
}

uint16_t backend_for(const Config& config, const std::string& name) {
  const std::vector<Service>& services = config.settings.services;
  const size_t id = find_named(services, name).value_or(kMaxServices);
  const auto refuse = [&](std::string_view why) {
    throw InputError(fmt::format("{}: {:?} {}", kServiceKey, name.substr(0, 64), why));
  };
  if (id == kMaxServices) refuse("is not a service of the fabric");
  if (services[id].placement != Placement::kClaimed) refuse(R"(needs placement = "claimed")");
  const auto backend = std::ranges::find_if(
      config.backends, [id](const BackendConfig& one) { return one.has_service && one.service == id; });
  if (backend == config.backends.end()) refuse("has no [[backend]] in this node's file");
  return static_cast<uint16_t>(backend - config.backends.begin());
}

std::optional<IpAddress> address_like(const Service& service, const IpAddress& other) {
  const auto found = std::ranges::find(service.addresses, other.is_v4(), &IpAddress::is_v4);
  return found != service.addresses.end() ? std::optional(*found) : std::nullopt;
}

}  // namespace

PodWish read_wish(const Config& config, const json& pod) {
  constexpr size_t kMostPorts = 8;
  const json annotations = part_of(pod, "/metadata/annotations");
  for (const auto& [key, value] : annotations.items()) {
    if (!annotations.contains(kServiceKey) && key.starts_with("flowfabric/") && !key.starts_with(kAddressKey))
      return {.warning = fmt::format("{}: missing, though the pod has {}", kServiceKey, key)};
  }
  if (!annotations.contains(kServiceKey)) return {};
  PodWish wish{backend_for(config, annotations[kServiceKey])};
  const Service& service = config.settings.services[config.backends[wish.backend].service];
  const std::vector<std::string> words =
      absl::StrSplit(annotations.contains(kPortKey) ? annotations.value(kPortKey, "") : only_port(pod),
                     absl::ByAnyChar(", "), absl::SkipEmpty());
  if (words.empty() || words.size() > kMostPorts)
    throw InputError(fmt::format("{}: expected 1 to {} ports, with commas between", kPortKey, kMostPorts));
  const json addresses = part_of(pod, "/status/podIPs");
  wish.lacks_address = addresses.empty();
  for (const std::string& word : words) {
    const uint16_t number = port_called(pod, word);
    PodPort port{fmt::format("{}{}.{}", kOwnerPrefix, pod.at("metadata").value("uid", ""), number), word};
    for (const json& one : addresses) {
      const std::optional<IpAddress> address = IpAddress::parse(one.value("ip", ""));
      if (address && address_like(service, *address)) port.targets.push_back({*address, number});
    }
    if (addresses.empty()) continue;
    if (port.targets.empty())
      throw InputError(fmt::format("{}: {:?} has no address of the pod's family", kServiceKey, service.name));
    wish.ports.push_back(std::move(port));
  }
  return wish;
}

bool has_ended(const json& pod) {
  const json phase = part_of(pod, "/status/phase");
  return phase == "Succeeded" || phase == "Failed";
}

bool has_left_address(const json& pod, const Targets& targets) {
  const json addresses = part_of(pod, "/status/podIPs");
  return !addresses.empty() && std::ranges::any_of(targets, [&](const Endpoint& target) {
    return std::ranges::none_of(
        addresses, [&](const json& one) { return IpAddress::parse(one.value("ip", "")) == target.address; });
  });
}

bool is_of_an_earlier_boot(const json& pod) {
  timespec uptime{};
  clock_gettime(CLOCK_BOOTTIME, &uptime);
  const absl::Time booted_at = absl::Now() - absl::DurationFromTimespec(uptime);
  const json containers = part_of(pod, "/status/containerStatuses");
  return !containers.empty() && std::ranges::all_of(containers, [&](const json& container) {
    const json started = part_of(container, "/state/running/startedAt");
    absl::Time at;
    return started.is_string() &&
           absl::ParseTime(absl::RFC3339_full, started.get<std::string>(), &at, nullptr) && at < booted_at;
  });
}

std::string pod_of_owner(std::string_view owner) {
  if (!owner.starts_with(kOwnerPrefix)) return "";
  owner.remove_prefix(kOwnerPrefix.size());
  return std::string(owner.substr(0, owner.find('.')));
}

PodAddresses addresses_for(const Config& config, const PodWish& wish, const std::vector<uint16_t>& ports) {
  PodAddresses addresses;
  for (size_t index = 0; index < ports.size(); ++index) {
    const Service& service = config.settings.services[config.backends[wish.backend].service];
    const PodPort& port = wish.ports[index];
    const Endpoint address{address_like(service, port.targets.front().address).value(), ports[index]};
    addresses[index == 0 ? kAddressKey : fmt::format("{}.{}", kAddressKey, port.word)] = address.to_string();
  }
  return addresses;
}

PodAddresses addresses_within(const json& pod, const std::set<uint16_t>& ports) {
  PodAddresses addresses = addresses_on(pod);
  for (const auto& [key, text] : addresses) {
    if (!ports.contains(Endpoint::parse(text).value_or(Endpoint{}).port)) return {};
  }
  return addresses;
}

std::vector<ApiWrite> address_writes(const json& pod, const PodAddresses& addresses) {
  const PodAddresses before = addresses_on(pod);
  json annotations = json::object();
  for (const auto& [key, text] : before) annotations[key] = nullptr;
  for (const auto& [key, text] : addresses) annotations[key] = text;
  // With its uid, a patch cannot reach a later object of the same name.
  const auto patch_for = [&](const json& object) {
    return json{{"metadata", {{"uid", object.at("uid")}, {"annotations", annotations}}}};
  };
  const json& metadata = pod.at("metadata");
  const std::string space = metadata.at("namespace");
  std::vector<ApiWrite> writes;
  if (const std::optional<json> owner = game_server_of(pod); owner && !annotations.empty()) {
    json patch = patch_for(*owner);
    patch["metadata"]["labels"][kReadyLabel] = addresses.empty() ? json() : json("true");
    writes.push_back(
        {fmt::format("/apis/agones.dev/v1/namespaces/{}/gameservers/{}", space, owner->value("name", "")),
         patch, /*is_patch=*/true, /*is_unseen=*/true});
  }
  if (addresses == before) return writes;
  // The right to change a pod's status covers its annotations, but not what it runs. Only the pod tells a
  // later agent what its GameServer may have, so it is the first to gain an address and the last to lose one.
  writes.insert(annotations.size() > addresses.size() ? writes.end() : writes.begin(),
                {fmt::format("/api/v1/namespaces/{}/pods/{}/status", space, metadata.value("name", "")),
                 patch_for(metadata)});
  return writes;
}

ApiWrite warning_event(const json& pod, std::string_view reason, std::string_view message) {
  json about{{"apiVersion", "v1"}, {"kind", "Pod"}};
  for (const char* key : {"namespace", "name", "uid"}) about[key] = pod.at("metadata").at(key);
  return {fmt::format("/api/v1/namespaces/{}/events", about.value("namespace", "")),
          {{"metadata", {{"generateName", "flowfabric-"}}},
           {"involvedObject", about},
           {"source", {{"component", "flowfabric"}, {"host", pod.at("spec").at("nodeName")}}},
           {"type", "Warning"},
           {"reason", reason},
           {"message", message}},
          false};
}

}  // namespace ff::kubernetes
