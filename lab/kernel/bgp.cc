#include "lab/kernel/bgp.h"

#include <fmt/format.h>
#include <fmt/os.h>

#include "bird_files.h"
#include "lab/kernel/machines.h"
#include "lab/traffic/traffic.h"

namespace ff::lab {
namespace {

constexpr int kRouterAs = 64500;
constexpr int kFabricAs = 64512;

std::string preamble(const IpAddress& router_id) {
  return fmt::format("log stderr all;\nrouter id {};\nprotocol device {{}}\n", router_id.to_string());
}

}  // namespace

Bgp::Bgp(const Layout& layout) {
  std::string config = preamble(kRouterAddress);
  config += fmt::format("define ROUTER_AS = {};\ndefine ANYCAST4 = [{}/32];\ndefine ANYCAST6 = [{}/128];\n{}",
                        kRouterAs, kServiceV4, kServiceV6, kRouterBirdFile);
  for (const NodePlace& node : layout.nodes) {
    if (node.role != Role::kForwarder) continue;
    config += fmt::format("protocol bgp '{}' from flowfabric_forwarder {{ neighbor {} as {}; }}\n",
                          node.label(), node.address.address.to_string(), kFabricAs);
  }
  start("router", config, {});
}

void Bgp::add(const NodePlace& forwarder, const std::string& namespace_path) {
  const std::string config = fmt::format(
      "{}define FLOWFABRIC_AS = {};\n{}protocol bgp uplink from flowfabric_router {{ neighbor {} as {}; }}\n",
      preamble(forwarder.address.address), kFabricAs, kForwarderBirdFile, kRouterAddress.to_string(),
      kRouterAs);
  by_site_.emplace(forwarder.site, start(forwarder.label(), config, in_namespace(namespace_path, {})));
}

Processes::Id Bgp::start(const std::string& name, const std::string& config,
                         std::vector<std::string> prefix) {
  const std::string stem = name + ".bird";
  fmt::output_file(stem + ".conf").print("{}", config);
  prefix.insert(prefix.end(), {"bird", "-f", "-c", stem + ".conf", "-s", stem + ".sock"});
  const Processes::Id id = processes_.add({.arguments = std::move(prefix), .log = stem + ".log"});
  processes_.release(id);
  return id;
}

bool Bgp::has_converged(size_t forwarders) {
  const std::string script = fmt::format(
      R"sh(test "$(ip route show {0} | grep -c via)" = {2}
         test "$(ip -6 route show {1} | grep -c via)" = {2}
         test "$(birdc -s {3} show bfd sessions | grep -c ' Up ')" = {2})sh",
      kServiceV4, kServiceV6, forwarders, kRouterBirdSocket);
  try {
    run_script(script);
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

void Bgp::for_site(int site, const std::function<void(Processes::Id)>& act) const {
  for (auto [bird, last] = by_site_.equal_range(site); bird != last; ++bird) act(bird->second);
}

void Bgp::begin(const Event& event) {
  for_site(event.site, [&](Processes::Id bird) {
    // Frozen, not killed: the kernel would close a dead BIRD's session, and a dark site says nothing.
    if (event.action == Action::kSiteDown || event.action == Action::kSitePause) processes_.pause(bird);
    if (event.action == Action::kSiteUp) {
      processes_.hold(bird);
      processes_.resume(bird);
      processes_.release(bird);
    }
  });
}

void Bgp::end(const Event& event) {
  if (event.action == Action::kSitePause)
    for_site(event.site, [&](Processes::Id bird) { processes_.resume(bird); });
}

void Bgp::check() {
  for (const Processes::Exit& exit : processes_.take_exits()) {
    throw std::runtime_error(
        fmt::format("BIRD {}; see {}", exit.how, absolute(processes_.command(exit.id).log).string()));
  }
}

}  // namespace ff::lab
