#include "io/write_crew.h"

#include <sched.h>
#include <spdlog/spdlog.h>

#include "packet/headers.h"

namespace ff {
namespace {

constexpr size_t kWorthHelpers = 32;  // Waking them takes as long as a few writes.
constexpr size_t kLargestCrewBatch = 512;
constexpr int kMostHelpers = 4;

// It is the same in both directions.
uint32_t hash_of_addresses(Bytes packet) {
  const Bytes addresses = packet[0] >> 4 == 4 ? packet.subspan(12, 8) : packet.subspan(8, 32);
  uint32_t sum = 0;
  for (size_t at = 0; at < addresses.size(); at += 4) sum += load_be<uint32_t>(&addresses[at]);
  return sum * 0x9e3779b1 >> 16;
}

}  // namespace

WriteCrew::~WriteCrew() {
  is_ending_ = true;
  ++calls_;
  calls_.notify_all();
}

void WriteCrew::add(Bytes packet) {
  Lane& lane = lanes_[hash_of_addresses(packet) % kLanes];
  lane.bytes.insert(lane.bytes.end(), packet.begin(), packet.end());
  lane.sizes.push_back(packet.size());
  if (++waiting_ == kLargestCrewBatch) flush();
}

void WriteCrew::flush() {
  const size_t packets = std::exchange(waiting_, 0);
  if (packets == 0) return;
  lanes_done_ = 0;
  next_lane_ = 0;
  if (packets >= kWorthHelpers) {
    if (calls_++ == 0) start_helpers();
    calls_.notify_all();
  }
  write_lanes();
  for (uint32_t done = lanes_done_; done < kLanes; done = lanes_done_) lanes_done_.wait(done);
}

void WriteCrew::start_helpers() {
  cpu_set_t cores{};
  const int others = sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) - 1 : kMostHelpers;
  try {
    while (std::ssize(helpers_) < std::min(others, kMostHelpers)) helpers_.emplace_back([this] { help(); });
  } catch (const std::system_error& error) {
    spdlog::warn("fewer threads share the writes to the TUN device: {}", error.what());
  }
}

void WriteCrew::help() {
  for (uint32_t call = calls_; !is_ending_; call = calls_) {
    write_lanes();
    calls_.wait(call);
  }
}

void WriteCrew::write_lanes() {
  for (uint32_t at = next_lane_++; at < kLanes; at = next_lane_++) {
    Lane& lane = lanes_[at];
    Bytes rest = lane.bytes;
    for (const size_t size : lane.sizes) {
      if (!write_(rest.first(size))) ++drops_;
      rest = rest.subspan(size);
    }
    lane.bytes.clear();
    lane.sizes.clear();
    if (++lanes_done_ == kLanes) lanes_done_.notify_one();
  }
}

}  // namespace ff
