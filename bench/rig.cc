#include "bench/rig.h"

#include <fmt/format.h>

#include <fstream>

namespace ff::bench {
namespace {

// In sysfs's form: groups of 32 bits, the highest first.
std::string mask_of(int core) {
  std::string mask = fmt::format("{:x}", 1U << (core % 32));
  for (int group = 0; group < core / 32; ++group) mask += ",0";
  return mask;
}

}  // namespace

std::string lane_device(std::string_view side, size_t lane) {
  return lane == 0 ? std::string(side) : fmt::format("{}{}", side, lane);
}

Rig::Rig(std::vector<int> cores) : cores_(std::move(cores)) {
  const std::string any_source = "sysctl -q net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0";
  lab::run_script(any_source + " net.ipv4.ip_forward=0");
  space_.run(any_source);
  for (size_t lane = 0; lane < cores_.size(); ++lane) add_lane(lane);
  lab::run_script(R"(
    ip address add 10.0.0.1/24 dev outside
    ip route replace local 10.1.0.0/16 dev lo
    ip route replace local 198.51.100.1 dev lo)");
  space_.run(R"(
    ip address add 10.0.0.2/24 dev inside
    ip route add default via 10.0.0.1
    sysctl -q net.ipv4.conf.all.send_redirects=0 net.ipv4.conf.inside.send_redirects=0)");
}

void Rig::add_lane(size_t lane) {
  const std::string inside = lane_device("inside", lane);
  lab::run_script(fmt::format(R"(
    ip link add {} address {:02x} up numrxqueues 1 numtxqueues 1 type veth \
      peer name {} address {:02x} numrxqueues 1 numtxqueues 1 netns {})",
                              lane_device("outside", lane), fmt::join(kOutsideMac, ":"), inside,
                              fmt::join(kInsideMac, ":"), space_.path()));
  space_.run(fmt::format(R"(
    ip link set {0} up
    unshare --mount sh -ec 'mount -t sysfs sysfs /sys; echo {1} > /sys/class/net/{0}/queues/rx-0/rps_cpus')",
                         inside, mask_of(cores_[lane])));
}

// Left to the namespace's end, the devices would go too late for the next rig.
Rig::~Rig() {
  try {
    for (size_t lane = 0; lane < cores_.size(); ++lane) {
      lab::run_script("ip link delete " + lane_device("outside", lane));
    }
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
