#include "io/tun.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/uio.h>

#include <algorithm>

#include "io/netlink.h"

namespace ff {
namespace {

constexpr size_t kBatchPackets = 64;
constexpr size_t kBatchBytes = size_t{1} << 18;
// For one read and its pieces. It is enough for the smallest segments that Linux sends, of 8 bytes.
constexpr size_t kRoomBytes = size_t{1} << 20;

// It comes before each packet. <linux/virtio_net.h> has it too, but is not C++.
struct VirtioHeader {
  static constexpr uint8_t kNeedsChecksum = 1;
  static constexpr uint8_t kTcpV4 = 1;
  static constexpr uint8_t kTcpV6 = 4;

  uint8_t flags = 0;
  uint8_t gso_type = 0;
  uint16_t header_bytes = 0;
  uint16_t gso_size = 0;
  uint16_t checksum_start = 0;
  uint16_t checksum_offset = 0;
};

// Never 0, which in a route would make a blackhole that outlives the device.
unsigned index_of(const ifreq& device) {
  const unsigned index = if_nametoindex(device.ifr_name);
  if (index == 0) throw std::system_error(errno, std::generic_category(), "cannot find a TUN device");
  return index;
}

void bind_device(int fd, const TunDevice::Options& options) {
  ifreq request{};
  options.name.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR | (options.shared ? IFF_MULTI_QUEUE : 0);
  const std::string failure = "cannot attach to the TUN device " + options.name + " (it takes CAP_NET_ADMIN)";
  checked(ioctl(fd, TUNSETIFF, &request), failure);
  checked(ioctl(fd, TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4 | TUN_F_TSO6),
          "cannot set a TUN device's offloads");
  Netlink().bring_up(index_of(request), options.mtu, TunDevice::kQueuePackets);
}

}  // namespace

Descriptor TunDevice::attach(const Options& options) {
  Descriptor fd(checked(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC), "cannot open /dev/net/tun"));
  bind_device(fd.get(), options);
  return fd;
}

TunDevice::TunDevice(Options options, Descriptor attached)
    : options_(std::move(options)),
      fd_(std::move(attached)),
      memory_(Mapping::anonymous(kBatchBytes + kRoomBytes)) {}

unsigned TunDevice::restore() const {
  ifreq request{};
  if (ioctl(fd(), TUNGETIFF, &request) < 0) bind_device(fd(), options_);
  const std::string failure = "cannot find the TUN device " + options_.name;
  checked(ioctl(fd(), TUNGETIFF, &request), failure);  // It may have been renamed.
  const Descriptor any(checked(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), failure));
  checked(ioctl(any.get(), SIOCGIFFLAGS, &request), failure);
  const bool is_up = (request.ifr_flags & IFF_UP) != 0;
  const unsigned index = index_of(request);
  if (!is_up) Netlink().bring_up(index, options_.mtu, kQueuePackets);
  return index;
}

void TunDevice::keep() const { checked(ioctl(fd(), TUNSETPERSIST, 1), "cannot keep a TUN device"); }

void TunDevice::steer_by(int program) const {
  checked(ioctl(fd(), TUNSETSTEERINGEBPF, &program), "cannot choose a TUN device's queues");
}

std::span<const MutableBytes> TunDevice::receive() {
  packets_.clear();
  drained_ = false;
  MutableBytes room = memory_.bytes();
  for (dequeued_ = 0; std::max(packets_.size(), dequeued_) < kBatchPackets && room.size() >= kRoomBytes;
       ++dequeued_) {
    const ssize_t size = read(fd(), room.data(), sizeof(VirtioHeader) + kMaxPacketBytes);
    if (size < 0 && (errno == EAGAIN || errno == EBADFD)) {  // The second, while the device is deleted.
      drained_ = true;
      split_since_drained_ = 0;
      break;
    }
    room = unpack(room, static_cast<size_t>(checked(size, "cannot read the TUN device")));
  }
  return packets_;
}

// Lists the packets in what was just read to the start of `room`, and returns the rest of it.
MutableBytes TunDevice::unpack(MutableBytes room, size_t read_bytes) {
  VirtioHeader header;
  std::memcpy(&header, room.data(), sizeof(header));
  const MutableBytes packet = room.first(read_bytes).subspan(sizeof(header));
  room = room.subspan(read_bytes);
  if (header.gso_size > 0) return split(parse_packet(packet, Direction::kToServer), header.gso_size, room);
  if ((header.flags & VirtioHeader::kNeedsChecksum) != 0) {
    finish_checksum(packet, header.checksum_start, size_t{header.checksum_start} + header.checksum_offset);
  }
  packets_.push_back(packet);
  return room;
}

// The queue counts a long packet as one, so bulk senders could put seconds of work ahead of a game's packet.
// So once it has given kBacklogSegments without emptying, long packets lose their ends: more and more, until
// at twice that only their first segments pass.
MutableBytes TunDevice::split(const Packet& whole, size_t segment_bytes, MutableBytes room) {
  if (whole.kind != PacketKind::kTcp) {
    ++drops_;
    return room;
  }
  const size_t segments = (whole.payload.size() + segment_bytes - 1) / segment_bytes;
  const size_t excess =
      std::clamp(split_since_drained_, kBacklogSegments, 2 * kBacklogSegments) - kBacklogSegments;
  const size_t most = std::max<size_t>(1, segments - segments * excess / kBacklogSegments);
  const size_t before = packets_.size();
  room = split_segments(whole, segment_bytes, most, room, packets_);
  split_since_drained_ += packets_.size() - before;
  drops_ += segments - (packets_.size() - before);
  return room;
}

void TunDevice::send(Bytes packet) {
  if (joiner_.append(packet)) return;
  flush();
  if (!joiner_.begin(packet) && !write({.packet = packet})) ++drops_;
}

void TunDevice::flush() {
  if (joiner_.empty()) return;
  if (const SegmentJoiner::Joined joined = joiner_.take(); !write(joined)) drops_ += joined.segments;
}

bool TunDevice::write(const SegmentJoiner::Joined& joined) const {
  VirtioHeader header;
  if (joined.segments > 1) {
    header = {.flags = VirtioHeader::kNeedsChecksum,
              .gso_type = joined.packet[0] >> 4 == 4 ? VirtioHeader::kTcpV4 : VirtioHeader::kTcpV6,
              .header_bytes = static_cast<uint16_t>(joined.payload_at),
              .gso_size = static_cast<uint16_t>(joined.segment_bytes),
              .checksum_start = static_cast<uint16_t>(joined.tcp_at),
              .checksum_offset = kTcpChecksumOffset};
  }
  const std::array<iovec, 2> pieces{
      {{&header, sizeof(header)}, {const_cast<uint8_t*>(joined.packet.data()), joined.packet.size()}}};
  return writev(fd(), pieces.data(), pieces.size()) >= 0;
}

}  // namespace ff
