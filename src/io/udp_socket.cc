#include "io/udp_socket.h"

#include <absl/container/flat_hash_map.h>
#include <linux/sock_diag.h>
#include <netinet/udp.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <vector>

#include "io/mapping.h"
#include "io/socket_address.h"

namespace ff {
namespace {

// Not a power of two, so that the slots' first lines do not compete for one cache set.
constexpr size_t kSlotBytes = 65536 + 320;
// The kernel charges at least this for a queued message, beyond its length.
constexpr size_t kMessageOverheadBytes = 512;
constexpr size_t kQueueBytes = size_t{1} << 20;
// The kernel's limits on one segmented message. A segment must also fit the path's MTU.
constexpr size_t kMaxSegments = 64;
constexpr size_t kOrdinarySegmentBytes = 1452;
constexpr size_t kJumboBytesPerZero = 16;
// A shorter datagram may be a knock, and a receiver's kernel steers only whole messages.
constexpr size_t kMinSegmentBytes = 5;

struct alignas(cmsghdr) Control {
  std::array<uint8_t, 2 * CMSG_SPACE(sizeof(int))> bytes;
};

uint32_t memory_info(int fd, size_t field) {
  std::array<uint32_t, SK_MEMINFO_VARS> info{};
  socklen_t size = sizeof(info);
  checked(getsockopt(fd, SOL_SOCKET, SO_MEMINFO, info.data(), &size), "cannot read a socket's counters");
  return info.at(field);
}

}  // namespace

class UdpSocket::Reader {
 public:
  explicit Reader(size_t batch)
      : memory_(Mapping::anonymous(batch * kSlotBytes)), slots_(batch), headers_(batch) {
    for (size_t i = 0; i < batch; ++i) {
      slots_[i].buffer = {&memory_.bytes()[i * kSlotBytes], kSlotBytes};
      rearm(i);
    }
  }

  std::span<const Datagram> receive(int fd) {
    datagrams_.clear();
    queue_bytes_ = 0;
    const int count = recvmmsg(fd, headers_.data(), static_cast<unsigned>(headers_.size()), 0, nullptr);
    drained_ = count < 0 ? errno == EAGAIN : std::cmp_less(count, headers_.size());
    for (size_t i = 0; std::cmp_less(i, count); ++i) {
      queue_bytes_ += headers_[i].msg_len + kMessageOverheadBytes;
      split(i);
      rearm(i);
    }
    return datagrams_;
  }

  bool drained() const { return drained_; }
  size_t queue_bytes() const { return queue_bytes_; }

 private:
  struct Slot {
    iovec buffer;
    SocketAddress from;
    Control control;
  };

  void rearm(size_t i) {
    Slot& slot = slots_[i];
    headers_[i].msg_hdr = {.msg_name = &slot.from,
                           .msg_namelen = sizeof(slot.from),
                           .msg_iov = &slot.buffer,
                           .msg_iovlen = 1,
                           .msg_control = &slot.control,
                           .msg_controllen = sizeof(slot.control)};
  }

  // A message is one datagram, or a run of them that the kernel has joined.
  void split(size_t i) {
    MutableBytes rest{static_cast<uint8_t*>(slots_[i].buffer.iov_base), headers_[i].msg_len};
    int segment_bytes = static_cast<int>(rest.size());
    const cmsghdr* control = CMSG_FIRSTHDR(&headers_[i].msg_hdr);
    if (control != nullptr && control->cmsg_level == SOL_UDP && control->cmsg_type == UDP_GRO) {
      std::memcpy(&segment_bytes, CMSG_DATA(control), sizeof(segment_bytes));
    }
    const Endpoint from = slots_[i].from.endpoint();
    while (!rest.empty()) {
      const size_t size = std::min(rest.size(), static_cast<size_t>(segment_bytes));
      datagrams_.push_back({rest.first(size), from});
      rest = rest.subspan(size);
    }
  }

  Mapping memory_;
  std::vector<Slot> slots_;
  std::vector<mmsghdr> headers_;
  std::vector<Datagram> datagrams_;
  bool drained_ = true;
  size_t queue_bytes_ = 0;
};

class UdpSocket::Writer {
 public:
  explicit Writer(const UdpOptions& options)
      : offload_(options.offload),
        zeros_(std::max(kOrdinarySegmentBytes, options.jumbo_bytes)),
        memory_(Mapping::anonymous(kQueueBytes)) {}

  void send(int fd, const Endpoint& to, Bytes datagram, uint8_t dscp) {
    if (datagram.size() > kMaxDatagramBytes) {
      ++drops_;
      return;
    }
    if (used_bytes_ + datagram.size() > kQueueBytes || queued_.size() == kQueueDatagrams) flush(fd);
    uint8_t* copy = &memory_.bytes()[used_bytes_];
    if (!datagram.empty()) std::memcpy(copy, datagram.data(), datagram.size());
    used_bytes_ += datagram.size();

    const size_t index = run_for(to, datagram.size(), dscp);
    Run& run = runs_[index];
    queued_.push_back({{copy, datagram.size()}, index});
    ++run.count;
    run.bytes += datagram.size();
    run.segment_bytes = std::max(run.segment_bytes, datagram.size());
  }

  void flush(int fd) {
    if (queued_.empty()) return;
    lay_out();
    for (size_t next = 0; next < headers_.size();) {
      const int sent = sendmmsg(fd, &headers_[next], static_cast<unsigned>(headers_.size() - next), 0);
      if (sent > 0) {
        next += static_cast<size_t>(sent);
      } else {
        salvage(fd, headers_[next++].msg_hdr);
      }
    }
    most_destinations_ = std::max(most_destinations_, first_runs_.size());
    last_run_.clear();
    last_run_.reserve(first_runs_.size());  // Clearing frees a large table.
    queued_.clear();
    runs_.clear();
    first_runs_.clear();
    used_bytes_ = 0;
  }

  size_t take_most_destinations() { return std::exchange(most_destinations_, 0); }
  uint64_t drops() const { return drops_; }
  void allow_padding(size_t bytes) { padding_ = bytes; }

 private:
  static constexpr size_t kNoRun = SIZE_MAX;

  // Datagrams for one destination that go in one message: all of one size with their padding, but the last
  // may be shorter.
  struct Run {
    SocketAddress to;
    size_t next = kNoRun;  // For the same destination.
    size_t segment_bytes = 0;
    uint8_t dscp = 0;
    size_t count = 0;
    size_t bytes = 0;   // Without padding.
    size_t header = 0;  // Set by lay_out().
    Control control{};
  };
  struct Queued {
    iovec bytes;
    size_t run;
  };

  bool takes(const Run& run, size_t size) const {
    const size_t widest = std::max(size, run.segment_bytes);
    const size_t padding = widest > kOrdinarySegmentBytes ? widest / kJumboBytesPerZero : padding_;
    return widest <= zeros_.size() && std::min(size, run.segment_bytes) >= kMinSegmentBytes &&
           run.count * widest - run.bytes <= run.count * padding && run.count < kMaxSegments &&
           run.count * widest + size <= kMaxDatagramBytes;
  }

  size_t run_for(const Endpoint& to, size_t size, uint8_t dscp) {
    const auto [entry, is_new] = last_run_.try_emplace(to);
    size_t& last = entry->second;
    if (!is_new && offload_ && runs_[last].dscp == dscp && takes(runs_[last], size)) return last;
    if (is_new) {
      first_runs_.push_back(runs_.size());
    } else {
      runs_[last].next = runs_.size();
    }
    last = runs_.size();
    runs_.push_back({.to = SocketAddress::of(to), .segment_bytes = size, .dscp = dscp});
    return last;
  }

  // Waking a reader on this machine costs the sender far more than a datagram does. Its datagrams go back to
  // back, and in their order, so that it has no time to fall asleep between them.
  void lay_out() {
    pieces_.resize(2 * queued_.size());
    headers_.clear();
    std::span<iovec> unused = pieces_;
    for (const size_t first : first_runs_) {
      for (size_t index = first; index != kNoRun; index = runs_[index].next) {
        Run& run = runs_[index];
        run.header = headers_.size();
        headers_.push_back({header_for(run, unused.data()), 0});
        unused = unused.subspan(2 * run.count);
      }
    }
    for (const Queued& queued : queued_) {
      Run& run = runs_[queued.run];
      msghdr& header = headers_[run.header].msg_hdr;
      header.msg_iov[header.msg_iovlen++] = queued.bytes;
      const size_t short_by = run.segment_bytes - queued.bytes.iov_len;
      if (--run.count > 0 && short_by > 0) header.msg_iov[header.msg_iovlen++] = {zeros_.data(), short_by};
    }
  }

  static msghdr header_for(Run& run, iovec* pieces) {
    msghdr header{.msg_name = &run.to, .msg_namelen = run.to.size(), .msg_iov = pieces};
    header.msg_control = &run.control;
    if (run.dscp != 0) {
      const bool v4 = run.to.any.sa_family == AF_INET;
      add_control(header, v4 ? IPPROTO_IP : IPPROTO_IPV6, v4 ? IP_TOS : IPV6_TCLASS, run.dscp << 2);
    }
    if (run.count > 1) add_control(header, SOL_UDP, UDP_SEGMENT, static_cast<uint16_t>(run.segment_bytes));
    return header;
  }

  template <typename Value>
  static void add_control(msghdr& header, int level, int type, Value value) {
    auto* control =
        reinterpret_cast<cmsghdr*>(static_cast<uint8_t*>(header.msg_control) + header.msg_controllen);
    header.msg_controllen += CMSG_SPACE(sizeof(value));
    control->cmsg_len = CMSG_LEN(sizeof(value));
    control->cmsg_level = level;
    control->cmsg_type = type;
    std::memcpy(CMSG_DATA(control), &value, sizeof(value));
  }

  // A path with a small MTU, or through IPsec, refuses a segmented message but takes its datagrams singly.
  void salvage(int fd, const msghdr& refused) {
    const bool may_pass = refused.msg_iovlen > 1 && (errno == EINVAL || errno == EMSGSIZE || errno == EIO);
    msghdr single = refused;
    if (may_pass) single.msg_controllen -= CMSG_SPACE(sizeof(uint16_t));  // The segments' size comes last.
    single.msg_iovlen = 1;
    for (iovec& piece : std::span(refused.msg_iov, refused.msg_iovlen)) {
      single.msg_iov = &piece;
      if (piece.iov_base != zeros_.data() && (!may_pass || sendmsg(fd, &single, 0) < 0)) ++drops_;
    }
  }

  bool offload_;
  size_t padding_ = 0;
  std::vector<uint8_t> zeros_;  // As many as the widest segment has bytes.
  Mapping memory_;
  size_t used_bytes_ = 0;
  std::vector<Queued> queued_;
  std::vector<Run> runs_;
  std::vector<size_t> first_runs_;  // One for each destination.
  absl::flat_hash_map<Endpoint, size_t> last_run_;
  std::vector<iovec> pieces_;
  std::vector<mmsghdr> headers_;
  size_t most_destinations_ = 0;
  uint64_t drops_ = 0;
};

Descriptor UdpSocket::bind(const Endpoint& local, const UdpOptions& options) {
  const SocketAddress address = SocketAddress::of(local);
  Descriptor fd(checked(socket(address.any.sa_family, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                        "cannot open a UDP socket"));
  set_socket_buffers(fd.get(), options.buffer_bytes);
  // A datagram that is too large for its path is fragmented, not refused. IPv6 does that by default.
  set_socket_option(fd.get(), IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT);
  // What a forwarder's kernel tunnels has no checksum of its own (RFC 6935).
  set_socket_option(fd.get(), SOL_UDP, UDP_NO_CHECK6_RX, 1);
  set_socket_option(fd.get(), SOL_UDP, UDP_GRO, options.offload ? 1 : 0);
  set_socket_option(fd.get(), SOL_SOCKET, SO_REUSEPORT, options.shared ? 1 : 0);
  const std::string failure = "cannot listen on UDP " + local.to_string();
  checked(::bind(fd.get(), &address.any, address.size()), failure);
  return fd;
}

UdpSocket::UdpSocket(const Endpoint& local, const UdpOptions& options)
    : UdpSocket(bind(local, options), options) {}

UdpSocket::UdpSocket(Descriptor bound, const UdpOptions& options)
    : fd_(std::move(bound)),
      reader_(std::make_unique<Reader>(options.batch)),
      writer_(std::make_unique<Writer>(options)) {}

UdpSocket::~UdpSocket() = default;
UdpSocket::UdpSocket(UdpSocket&&) noexcept = default;
UdpSocket& UdpSocket::operator=(UdpSocket&&) noexcept = default;

Endpoint UdpSocket::local() const {
  SocketAddress address{};
  socklen_t size = sizeof(address);
  checked(getsockname(fd(), &address.any, &size), "cannot read a socket's address");
  return address.endpoint();
}

std::span<const Datagram> UdpSocket::receive() { return reader_->receive(fd()); }
bool UdpSocket::drained() const { return reader_->drained(); }

void UdpSocket::send(const Endpoint& to, Bytes datagram, uint8_t dscp) {
  writer_->send(fd(), to, datagram, dscp);
}

void UdpSocket::allow_padding(size_t bytes) { writer_->allow_padding(bytes); }

size_t UdpSocket::flush() {
  writer_->flush(fd());
  return writer_->take_most_destinations();
}

// The kernel lets the last message overshoot the limit.
size_t UdpSocket::receive_queue_bytes() const {
  return memory_info(fd(), SK_MEMINFO_RCVBUF) + 2 * kSlotBytes;
}
size_t UdpSocket::waiting_queue_bytes() const { return memory_info(fd(), SK_MEMINFO_RMEM_ALLOC); }
size_t UdpSocket::batch_queue_bytes() const { return reader_->queue_bytes(); }
uint64_t UdpSocket::receive_drops() const { return memory_info(fd(), SK_MEMINFO_DROPS); }
uint64_t UdpSocket::send_drops() const { return writer_->drops(); }

}  // namespace ff
