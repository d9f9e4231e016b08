// What the drill's load tools can offer by themselves. The fabric is replaced by one thread for each
// forwarder that hands every packet to a host of its own, so the scenario's events are left out.
//
//   build/load_generator SCENARIO.toml SCALE SECONDS CLIENT_WORKERS SERVER_WORKERS
#include <fmt/format.h>
#include <sys/resource.h>

#include <atomic>
#include <deque>
#include <thread>

#include "io/clock.h"
#include "io/frames.h"
#include "lab/scenario/reader.h"
#include "lab/traffic/traffic.h"

namespace ff::lab {
namespace {

const Endpoint kAnyPort{IpAddress::v4(0x7f000001), 0};

double cpu_s(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + (static_cast<double>(time.tv_nsec) / 1e9);
}

class Wire {
 public:
  Wire(Traffic& traffic, int site, int number)
      : players_(kAnyPort, {.buffer_bytes = size_t{64} << 20}),
        servers_(kAnyPort, {.buffer_bytes = size_t{64} << 20}),
        gateways_(traffic.gateways()),
        link_(traffic.add_host(site, number, 1, players_.local(), servers_.local())) {
    traffic.add_forwarder(site, number, players_.local());
    const std::string line = fmt::format("{} {} preferred\n", site, number);
    players_.send(traffic.router(), {reinterpret_cast<const uint8_t*>(line.data()), line.size()});
    players_.flush();
    thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
  }

  double used_cpu_s() {
    clockid_t clock{};
    pthread_getcpuclockid(thread_.native_handle(), &clock);
    return cpu_s(clock);
  }

 private:
  void run(const std::stop_token& stop) {
    FrameWriter replies(players_, kBundleBytes);
    while (!stop.stop_requested()) {
      for (const Datagram& datagram : players_.receive()) servers_.send(link_, datagram.bytes);
      for (const Datagram& datagram : servers_.receive()) {
        for_each_frame(datagram.bytes, [&](uint16_t, Bytes packet) {
          const auto low32 = load_be<uint32_t>(&packet[packet[0] >> 4 == 4 ? 16 : 36]);
          replies.send(gateways_[low32 % gateways_.size()], 0, packet);
        });
      }
      servers_.flush();
      replies.flush();
      if (players_.drained() && servers_.drained()) std::this_thread::sleep_for(1ms);
    }
  }

  UdpSocket players_;
  UdpSocket servers_;
  std::vector<Endpoint> gateways_;
  Endpoint link_;
  std::jthread thread_;
};

void measure(const Scenario& scenario, const TrafficOptions& options) {
  Traffic traffic(scenario, options);
  std::deque<Wire> wires;
  for (int site = 0; site < scenario.topology.sites; ++site) {
    for (int number = 0; number < 2; ++number) wires.emplace_back(traffic, site, number);
  }
  const auto own_cpu_s = [&] {
    double sum = cpu_s(CLOCK_PROCESS_CPUTIME_ID);
    for (Wire& wire : wires) sum -= wire.used_cpu_s();
    return sum;
  };

  traffic.open_standing();
  while (traffic.progress().standing_open < traffic.progress().standing_wanted)
    std::this_thread::sleep_for(10ms);
  const double cpu_before_s = own_cpu_s();
  traffic.start_clock();
  std::this_thread::sleep_for(from_ms(scenario.duration_ms));
  traffic.stop_clock();
  const double cores = (own_cpu_s() - cpu_before_s) * 1000 / scenario.duration_ms;
  while (!traffic.settled()) std::this_thread::sleep_for(10ms);

  Outcome outcome = traffic.finish();
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  nlohmann::ordered_json result{
      {"cores", cores}, {"peak_rss_bytes", usage.ru_maxrss * 1024}, {"void", outcome.void_reason}};
  for (const char* key : {"violations", "load", "lab"}) result[key] = outcome.figures[key];
  result["peak"] = outcome.figures["connections"]["peak"];
  fmt::print("{}\n", result.dump());
}

}  // namespace
}  // namespace ff::lab

int main(int argc, char** argv) {
  if (argc != 6) {
    fmt::print(stderr, "usage: {} SCENARIO.toml SCALE SECONDS CLIENT_WORKERS SERVER_WORKERS\n", argv[0]);
    return 2;
  }
  ff::lab::Scenario scenario = ff::lab::read_scenario(argv[1]);
  scale_scenario(scenario, std::stod(argv[2]));
  scenario.duration_ms = std::stod(argv[3]) * 1000;
  ff::lab::measure(scenario, {.client_workers = std::stoi(argv[4]), .server_workers = std::stoi(argv[5])});
}
