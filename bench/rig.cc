#include "bench/rig.h"

#include <fmt/format.h>

#include <fstream>

namespace ff::bench {
namespace {

// In sysfs's form: groups of 32 bits, the highest first.
std::string mask_of(const std::vector<int>& cores) {
  std::vector<uint32_t> groups(std::ranges::max(cores) / 32 + 1);
  for (const int core : cores) groups[groups.size() - 1 - core / 32] |= 1U << (core % 32);
  return fmt::format("{:x}", fmt::join(groups, ","));
}

}  // namespace

Rig::Rig(std::vector<int> cores) : cores_(std::move(cores)) {
  lab::run_script(fmt::format(R"(
    sysctl -q net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0 net.ipv4.ip_forward=0
    ip link add outside address {:02x} numrxqueues 1 numtxqueues 1 type veth \
      peer name inside address {:02x} numrxqueues 1 numtxqueues 1 netns {}
    ip address add 10.0.0.1/24 dev outside
    ip link set outside up
    ip route replace local 10.1.0.0/16 dev lo
    ip route replace local 198.51.100.1 dev lo)",
                              fmt::join(kOutsideMac, ":"), fmt::join(kInsideMac, ":"), space_.path()));
  space_.run(fmt::format(R"(
    ip address add 10.0.0.2/24 dev inside
    ip link set inside up
    ip route add default via 10.0.0.1
    sysctl -q net.ipv4.conf.all.send_redirects=0 net.ipv4.conf.inside.send_redirects=0
    unshare --mount sh -ec 'mount -t sysfs sysfs /sys; echo {} > /sys/class/net/inside/queues/rx-0/rps_cpus')",
                         mask_of(cores_)));
}

// Left to the namespace's end, the device would go too late for the next rig.
Rig::~Rig() {
  try {
    lab::run_script("ip link delete outside");
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
  }
}

std::string Rig::save(std::string_view name, std::string_view text) const {
  const std::filesystem::path path = workspace_.folder() / name;
  std::ofstream(path) << text;
  return path;
}

void Rig::start(std::vector<std::string> arguments) {
  processes_.release(processes_.add(command_in(&space_, std::move(arguments), "/dev/stderr", cores_)));
}

}  // namespace ff::bench
