#include "control/claim_request.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <functional>

#include "control/registry/store.h"
#include "io/descriptor.h"

namespace ff {
namespace {

constexpr std::array kParameters{"ports",   "owner",         "ttl_s",  "backend",
                                 "process", "pid_namespace", "target", "shared"};

void require(bool holds, const std::string& problem) {
  if (!holds) throw InputError(problem);
}

// One that waits for its parent to notice has ended.
bool is_foreign(const ServerProcess& process) {
  static const std::string own = pid_namespace();
  return process.id_space != 0 && std::to_string(process.id_space) != own;
}

// One that the agent cannot see runs until it releases its claim, or that lapses.
bool may_run(const ServerProcess& process) { return is_foreign(process) || is_running(process.id); }

bool is_same(const ServerProcess& a, const ServerProcess& b) {
  return a.id == b.id && (a.id_space == b.id_space || a.id_space == 0 || b.id_space == 0);
}

void read_process(std::map<std::string, std::string>& query, ClaimRequest& read) {
  pid_t process = 0;
  require(!query.contains("process") || (absl::SimpleAtoi(query["process"], &process) && process >= 0),
          "process: expected a process id");
  if (process != 0) {
    ServerProcess named{process};
    require(!query.contains("pid_namespace") || query["pid_namespace"].empty() ||
                absl::SimpleAtoi(query["pid_namespace"], &named.id_space),
            "pid_namespace: expected a number");
    read.claimant.processes = {named};
    const std::string own = pid_namespace();
    const bool is_local = !query.contains("pid_namespace") || (!own.empty() && query["pid_namespace"] == own);
    read.claimant.are_visible = is_foreign(named) || (is_local && is_running(process));
    // With no namespace named, it may be a container's.
    require(read.release || read.claimant.are_visible || !is_local || !query.contains("pid_namespace"),
            fmt::format("process: {} has ended", process));
    require(read.release || read.ttl_s != 0 || (read.claimant.are_visible && !is_foreign(named)),
            fmt::format("process: {} has ended or is in a container, so nothing would end its claim; give a "
                        "ttl_s above 0 and repeat the request",
                        process));
  }
}

bool meets(PortRange range, const Service& service) {
  return std::ranges::any_of(
      service.ports, [&](PortRange one) { return one.first <= range.last && range.first <= one.last; });
}

// A forced change of the services may have taken a part of a claimed range.
void drop_lost_ports(const Service& service, bool is_new, ClaimRequest& read) {
  const auto is_lost = [&](ServicePort port) { return !has_port(service, port.port); };
  const auto lost = std::ranges::find_if(read.ports, is_lost);
  if (lost == read.ports.end()) return;
  require(!is_new, fmt::format("the backend's service has no port {}", lost->port));
  read.targets = read.targets_of(*std::ranges::find_if_not(read.ports, is_lost));
  std::erase_if(read.ports, is_lost);
}

// With no `ports`, it is for any.
ClaimRequest for_backend(ClaimRequest read, const Config& config, size_t position,
                         std::optional<PortRange> ports) {
  const BackendConfig& backend = config.backends[position];
  read.claimant.backend = static_cast<uint16_t>(position);
  for (uint16_t at = 0; const BackendConfig& other : config.backends) {
    if (other.is_superseded && !backend.is_superseded && other.service == backend.service)
      read.predecessors.insert(at);
    ++at;
  }
  if (!ports) read.any_port_of = backend.service;
  for (uint32_t port = ports ? ports->first : 0; ports && port <= ports->last; ++port)
    read.ports.push_back({backend.service, static_cast<uint16_t>(port)});
  return read;
}

std::string limit_of_token(const std::string& token_name, const std::vector<Service>& services) {
  const std::optional<ServiceId> namesake = find_named(services, token_name);
  if (!namesake || std::ranges::count(token_names_of(services[*namesake]), token_name) > 0)
    return "this token is good only for the service " + token_name;
  return fmt::format("this token is an earlier service's; today's {} needs `key token --claim --service {}`",
                     token_name, token_names_of(services[*namesake]).back());
}

ClaimRequest for_its_backend(const ClaimRequest& read, const Config& config, const AdminRequest& request,
                             const std::string& name, std::optional<PortRange> range, const IsHeld& is_held) {
  const bool is_any = !range;
  const auto serves = [&](const BackendConfig& backend) {
    return backend.has_service && (name.empty() ? !backend.is_superseded : backend.name == name) &&
           (is_any ? config.settings.services[backend.service].placement == Placement::kClaimed
                   : meets(range.value_or(PortRange{}), config.settings.services[backend.service]));
  };
  const auto fits = [&](const BackendConfig& backend) {
    return serves(backend) && request.may_touch(config.settings.services[backend.service]);
  };
  const auto fitting = std::ranges::count_if(config.backends, fits);
  if (fitting == 0 && std::ranges::any_of(config.backends, serves))
    throw Forbidden(limit_of_token(request.only_service, config.settings.services));
  require(!is_any || fitting > 0, R"(ports: "any" needs a backend whose service has placement = "claimed")");
  require(!is_any || !read.claimant.owner.empty(),
          R"(ports: "any" needs an owner, by which it is found again)");
  require(fitting > 0, "no such backend of this host serves that port");
  std::vector<ClaimRequest> meant;
  for (size_t backend = 0; backend < config.backends.size(); ++backend) {
    if (!fits(config.backends[backend])) continue;
    ClaimRequest one = for_backend(read, config, backend, range);
    if (fitting == 1 || is_held(one)) meant.push_back(std::move(one));
  }
  require(meant.size() == 1, "several backends of this host serve that port; name one");
  return meant.front();
}

void read_targets(const std::string& list, const Config& config, const Service& service, ClaimRequest& read) {
  for (const auto text : absl::StrSplit(list, ',', absl::SkipEmpty())) {
    require(config.agent.servers.kind == LinkKind::kTun, R"(target: needs servers.kind = "tun")");
    const std::string problem = add_target(read.targets, std::string(text), service);
    require(problem.empty(), "target: " + problem);
    require(read.targets.back().port + read.ports.size() <= UINT16_MAX + 1U,
            "target: the range would pass port 65535");
  }
}

}  // namespace

bool is_running(pid_t process) {
  const Descriptor handle(static_cast<int>(syscall(SYS_pidfd_open, process, 0)));
  if (handle.get() < 0) return errno != ESRCH;
  pollfd ended{handle.get(), POLLIN};
  return poll(&ended, 1, 0) <= 0;
}

bool Claimant::are_all_seen() const { return are_visible && std::ranges::none_of(processes, is_foreign); }

bool Claimant::has_ended() const { return are_visible && std::ranges::none_of(processes, may_run); }

bool Claimant::are_all_unseen() const { return std::ranges::all_of(processes, is_foreign); }

// Processes share a claim only under an owner's name. A server may release its claim without naming itself.
bool ClaimRequest::speaks_for(const Claimant& holder) const {
  if (!is_for(holder.backend) || claimant.owner != holder.owner) return false;
  // A process's release may come after its claim has ended, and another has been made.
  if (release && !claimant.processes.empty() && holder.processes.empty()) return false;
  return !claimant.owner.empty() || (release && claimant.processes.empty()) || others_of(holder).empty();
}

ServerProcesses ClaimRequest::others_of(const Claimant& holder) const {
  ServerProcesses others = holder.processes;
  std::erase_if(others, [&](const ServerProcess& process) {
    return std::ranges::any_of(claimant.processes, std::bind_front(is_same, process)) || !may_run(process);
  });
  return others;
}

Targets ClaimRequest::targets_of(ServicePort port) const {
  Targets shifted = targets;
  for (Endpoint& target : shifted) target.port += port.port - ports.front().port;
  return shifted;
}

std::string pid_namespace() {
  struct stat facts{};
  return stat("/proc/self/ns/pid", &facts) == 0 ? std::to_string(facts.st_ino) : "";
}

ClaimRequest read_claim_request(const Config& config, const AdminRequest& request, const IsHeld& is_held) {
  for (const auto& [name, value] : request.query) {
    require(name.empty() || std::ranges::count(kParameters, name) > 0,
            fmt::format("unknown parameter {:?}; they are {}", name, fmt::join(kParameters, ", ")));
  }
  auto query = request.query;
  ClaimRequest read{.release = request.path == "/release",
                    .claimant = {.owner = query["owner"]},
                    .ttl_s = kUsualTtlSeconds};
  const bool is_any = query["ports"] == "any";
  const std::optional<PortRange> range = is_any ? PortRange{} : parse_ports(query["ports"]);
  if (!range) throw InputError(R"(ports: expected a port, or a range like 7000-7009, or "any")");
  require(size_t{range->last} - range->first < kMaxPortsInAClaim,
          fmt::format("ports: {} at most in one request", kMaxPortsInAClaim));
  require(!query.contains("ttl_s") || absl::SimpleAtoi(query["ttl_s"], &read.ttl_s),
          "ttl_s: expected a number of seconds");
  require(!query.contains("shared") || absl::SimpleAtob(query["shared"], &read.is_shared),
          "shared: expected true or false");
  read_process(query, read);
  require(read.claimant.owner.empty() || is_plain_name(read.claimant.owner),
          "owner: expected letters, digits, '.', '_' or '-'");
  // Its claim has ended with the port.
  if (read.release && !is_any &&
      std::ranges::none_of(config.settings.services, std::bind_front(meets, *range)))
    return read;
  read = for_its_backend(read, config, request, query["backend"], is_any ? std::nullopt : range, is_held);
  const Service& service = config.settings.services[config.backends[read.claimant.backend].service];
  for (const PortClash& clash : port_clashes(config))
    require(read.release || std::ranges::count(read.ports, clash.port) == 0, clash.problem);
  // The service may have lost an address family since the claim was made.
  const Service of_both_families{.addresses = {IpAddress::v4(0), IpAddress{}}};
  if (!query["target"].empty())
    read_targets(query["target"], config, is_held(read) ? of_both_families : service, read);
  drop_lost_ports(service, !read.release && !is_held(read), read);
  return read;
}

}  // namespace ff
