#include "bench/senders.h"

#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <future>

#include "bench/measure.h"
#include "bench/population.h"
#include "bench/rig.h"
#include "io/clock.h"
#include "io/frames.h"

namespace ff::bench {
namespace {

class FrameSender final : public Sender {
 public:
  FrameSender(const Endpoint& to, bool bundle)
      : to_(to),
        socket_({kOutside, 0}, {.offload = bundle}),
        writer_(socket_, bundle ? Settings().max_datagram : 0) {}

  void send(Bytes packet) override { writer_.send(to_, 0, packet); }
  void flush() override { writer_.flush(); }

 private:
  Endpoint to_;
  UdpSocket socket_;
  FrameWriter writer_;
};

class EthernetSender final : public Sender {
 public:
  explicit EthernetSender(size_t lane)
      : socket_(checked(socket(AF_PACKET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot open a packet socket")) {
    set_socket_buffers(socket_.get(), kSocketBufferBytes);
    to_.sll_family = AF_PACKET;
    to_.sll_protocol = htons(ETH_P_IP);
    to_.sll_ifindex = static_cast<int>(if_nametoindex(lane_device("outside", lane).c_str()));
    to_.sll_halen = ETH_ALEN;
    std::ranges::copy(kInsideMac, to_.sll_addr);
  }

  void send(Bytes packet) override {
    std::ranges::copy(packet, buffers_.at(count_).bytes.begin());
    pieces_[count_] = {buffers_[count_].bytes.data(), packet.size()};
    headers_[count_].msg_hdr = {
        .msg_name = &to_, .msg_namelen = sizeof(to_), .msg_iov = &pieces_[count_], .msg_iovlen = 1};
    if (++count_ == kBatch) flush();
  }

  // What the link refuses is lost, and the sinks' count shows it.
  void flush() override {
    for (int at = 0; at < count_;) at += std::max(1, sendmmsg(socket_.get(), &headers_[at], count_ - at, 0));
    count_ = 0;
  }

 private:
  static constexpr int kBatch = 64;

  Descriptor socket_;
  sockaddr_ll to_{};
  std::array<PacketBuffer, kBatch> buffers_{};
  std::array<iovec, kBatch> pieces_{};
  std::array<mmsghdr, kBatch> headers_{};
  int count_ = 0;
};

class SpreadingSender final : public Sender {
 public:
  SpreadingSender(const Endpoint& to, size_t lane) : to_(to), link_(lane) {}

  void send(Bytes packet) override {
    frame_.clear();
    append_frame(frame_, 0, packet);
    const Endpoint from{kOutside, parse_packet(packet, Direction::kToServer).flow.client.port};
    link_.send(build_udp(datagram_, {from, to_, Protocol::kUdp}, Direction::kToServer, frame_));
  }
  void flush() override { link_.flush(); }

 private:
  Endpoint to_;
  EthernetSender link_;
  std::vector<uint8_t> frame_;
  std::array<uint8_t, kFrameHeaderBytes + sizeof(PacketBuffer)> datagram_{};
};

class AddressingSender final : public Sender {
 public:
  explicit AddressingSender(uint32_t hosts) : hosts_(hosts) {}

  void send(Bytes bytes) override {
    const Packet packet = parse_packet(bytes, Direction::kToServer);
    const Endpoint& from = packet.flow.client;
    link_.send(build_udp(buffer_.bytes, {from, host_address(from.port % hosts_), Protocol::kUdp},
                         Direction::kToServer, packet.payload));
  }
  void flush() override { link_.flush(); }

 private:
  uint32_t hosts_;
  EthernetSender link_{0};
  PacketBuffer buffer_{};
};

void send_share(const Offer& offer, size_t thread, Sender& sender, Time start) {
  const uint64_t longest_burst = 640 * offer.threads;
  for (uint64_t position = thread; position < offer.count;) {
    const auto due = static_cast<uint64_t>(std::max(0.0, in_seconds(clock_now() - start)) * offer.per_s);
    const uint64_t end = std::min({due, offer.count, position + longest_burst});
    for (; position < end; position += offer.threads) offer.send(sender, position);
    sender.flush();
    if (end == due) std::this_thread::sleep_for(50us);
  }
}

}  // namespace

std::unique_ptr<Sender> make_frame_sender(const Endpoint& to, bool bundle) {
  return std::make_unique<FrameSender>(to, bundle);
}

std::unique_ptr<Sender> make_spreading_sender(const Endpoint& to, size_t lane) {
  return std::make_unique<SpreadingSender>(to, lane);
}

std::unique_ptr<Sender> make_ethernet_sender() { return std::make_unique<EthernetSender>(0); }

std::unique_ptr<Sender> make_addressing_sender(uint32_t hosts) {
  return std::make_unique<AddressingSender>(hosts);
}

Time send_paced(const Offer& offer) {
  std::vector<std::unique_ptr<Sender>> senders;
  while (senders.size() < offer.threads) senders.push_back(offer.make_sender(senders.size()));
  const Time start = clock_now() + 2ms;
  std::vector<std::future<void>> threads;
  while (threads.size() < offer.threads) {
    const size_t thread = threads.size();
    threads.push_back(
        std::async(std::launch::async, send_share, offer, thread, std::ref(*senders[thread]), start));
  }
  for (std::future<void>& thread : threads) thread.get();
  return start;
}

}  // namespace ff::bench
