// The peer of `admit`: conntrackd, copying one firewall's connections to one other. Each daemon has a core to
// itself, and the kernel's own tracking runs on the senders' cores, which are not counted.
#include <regex>

#include "bench/benchmarks.h"
#include "bench/measure.h"
#include "bench/rig.h"
#include "bench/trials.h"
#include "io/clock.h"

namespace ff::bench {
namespace {

constexpr double kTrialSeconds = 4;
constexpr uint64_t kOpenAtOnce = 50'000;

constexpr std::string_view kConfig = R"(
Sync {{
  Mode NOTRACK {{
    DisableInternalCache on
  }}
  UDP {{
    IPv4_address 10.9.0.{self}
    IPv4_Destination_Address 10.9.0.{peer}
    Port 3780
    Interface sync
    SndSocketBuffer 8000000
    RcvSocketBuffer 8000000
    Checksum on
  }}
}}
General {{
  Systemd off
  HashSize 262144
  HashLimit 4000000
  LockFile {stem}.lock
  UNIX {{
    Path {stem}.socket
  }}
  NetlinkBufferSize 16000000
  NetlinkBufferSizeMaxGrowth 16000000
  NetlinkOverrunResync off
}}
)";

// One trial, with new daemons and empty tables.
std::optional<double> replicate(const Population& population, const std::vector<int>& cores,
                                double flows_per_s) {
  Rig rig({cores[0]});
  const lab::NetNamespace standby;
  const lab::Workspace workspace;
  rig.space().run(fmt::format(R"(
    unshare --mount sh -ec 'mount -t sysfs sysfs /sys; echo 0 > /sys/class/net/inside/queues/rx-0/rps_cpus'
    ip link add sync type veth peer name sync netns {}
    ip address add 10.9.0.1/24 dev sync; ip link set sync up
    nft 'table ip firewall {{ chain incoming {{ type filter hook prerouting priority 0; ct state new accept; }}; }}'
    sysctl -q net.ipv4.ip_forward=1 net.netfilter.nf_conntrack_events=1)",
                              standby.path()));
  standby.run("ip address add 10.9.0.2/24 dev sync; ip link set sync up");
  lab::run_script("ip route replace blackhole 198.51.100.1 table local");

  const auto config_of = [&](int self) {
    const std::string stem = workspace.folder() / fmt::to_string(self);
    return rig.save(
        fmt::format("{}.conf", self),
        fmt::format(kConfig, fmt::arg("self", self), fmt::arg("peer", 3 - self), fmt::arg("stem", stem)));
  };
  const std::string standby_config = config_of(2);
  lab::Processes processes;
  processes.release(
      processes.add(command_in(&standby, {"conntrackd", "-C", standby_config}, {}, {cores[1]})));
  rig.start({"sh", "-c", R"(exec conntrackd -C "$0" >/dev/null 2>&1)", config_of(1)});
  std::this_thread::sleep_for(1s);

  // A RST for a connection that has had no reply ends it at once.
  const auto open_one_and_close_one = [&](Sender& sender, uint64_t number) {
    PacketBuffer buffer;  // NOLINT(*-member-init)
    sender.send(build_tcp(buffer.bytes, population.flow(number), Direction::kToServer, {.flags = tcp::kSyn}));
    if (number < kOpenAtOnce) return;
    sender.send(build_tcp(buffer.bytes, population.flow(number - kOpenAtOnce), Direction::kToServer,
                          {.seq = 1, .flags = tcp::kRst}));
  };
  const auto count = static_cast<uint64_t>(flows_per_s * kTrialSeconds);
  const Time start =
      send_paced({[](size_t) { return make_ethernet_sender(); }, open_one_and_close_one, count, flows_per_s});
  const double reached = static_cast<double>(count) / in_seconds(clock_now() - start);
  std::this_thread::sleep_for(300ms);

  const std::string statistics = output_of(fmt::format("conntrackd -C {} -s cache", standby_config));
  std::smatch created;
  require(std::regex_search(statistics, created, std::regex(R"(external[^]*?creation OK/failed:\s*(\d+))")),
          "conntrackd's statistics were not understood: {}", statistics);
  const double loss = 1 - std::stod(created[1]) / static_cast<double>(count);
  fmt::print(stderr, "  conntrackd: offered {:7.0f}/s  lost {:6.2f}%\n", reached, 100 * loss);
  return loss < 0.001 ? std::optional(reached) : std::nullopt;
}

}  // namespace

double measure_conntrackd(uint64_t seed, const std::vector<int>& cores) {
  return find_highest_rate(100'000, std::bind_front(replicate, Population(seed, 0, Protocol::kTcp), cores));
}

}  // namespace ff::bench
