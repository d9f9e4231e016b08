#include "io/parcel_line.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <array>
#include <cstring>
#include <fstream>
#include <random>
#include <utility>

namespace ff {
namespace {

constexpr size_t kMostDescriptors = 128;

// The name is abstract: it needs no file, and goes with its socket.
template <typename Call>
Descriptor open_at(const std::string& name, Call call, const std::string& failure) {
  Descriptor line(checked(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0), failure));
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t size = name.copy(&address.sun_path[1], sizeof(address.sun_path) - 1);
  checked(call(line.get(), reinterpret_cast<const sockaddr*>(&address),
               static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + 1 + size)),
          failure);
  return line;
}

// The names in this network namespace that are `name`, a slash, and more.
std::vector<std::string> names_under(const std::string& name) {
  std::vector<std::string> names;
  const std::string wanted = " @" + name + '/';
  std::ifstream sockets("/proc/thread-self/net/unix");
  for (std::string line; std::getline(sockets, line);) {
    if (const size_t at = line.find(wanted); at != std::string::npos) names.push_back(line.substr(at + 2));
  }
  return names;
}

Descriptor bind_at_or_under(const std::string& name, const std::string& failure) {
  try {
    return open_at(name, ::bind, failure);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::address_in_use) throw;
  }
  std::random_device random;
  return open_at(name + '/' + std::to_string(uint64_t{random()} << 32 | random()), ::bind, failure);
}

// A message of one byte, with room for descriptors.
struct Envelope {
  uint8_t byte = 0;
  iovec data{&byte, 1};
  alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(kMostDescriptors * sizeof(int))> control{};
  msghdr header{
      .msg_iov = &data, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

std::vector<uint8_t> read_whole(const Descriptor& file, size_t most_bytes) {
  // Only memory files have seals. Reading any other file could take for ever.
  checked(fcntl(file.get(), F_GET_SEALS), "cannot read a parcel");
  struct stat facts{};
  checked(fstat(file.get(), &facts), "cannot read a parcel");
  if (std::cmp_greater(facts.st_size, most_bytes)) throw std::runtime_error("a parcel is too long");
  std::vector<uint8_t> bytes(static_cast<size_t>(facts.st_size));
  bytes.resize(checked(pread(file.get(), bytes.data(), bytes.size(), 0), "cannot read a parcel"));
  return bytes;
}

}  // namespace

Descriptor ParcelLine::listen(const std::string& name) {
  const std::string failure = "cannot listen on @" + name;
  Descriptor listener = bind_at_or_under(name, failure);
  checked(::listen(listener.get(), 1), failure);
  return listener;
}

ParcelLine ParcelLine::accept(const Descriptor& listener) {
  return ParcelLine(Descriptor(
      checked(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC), "cannot accept")));
}

ParcelLine ParcelLine::connect(const std::string& name) {
  for (const std::string& other : names_under(name)) {
    try {
      return ParcelLine(open_at(other, ::connect, other));
    } catch (const std::runtime_error&) {
      continue;  // Another user's.
    }
  }
  return ParcelLine(open_at(name, ::connect, "no running node listens on @" + name));
}

ParcelLine::ParcelLine(Descriptor connected) : fd_(std::move(connected)) {
  ucred credentials{};
  socklen_t size = sizeof(credentials);
  checked(getsockopt(fd(), SOL_SOCKET, SO_PEERCRED, &credentials, &size), "cannot identify a process");
  if (credentials.uid != geteuid()) throw std::runtime_error("the other process runs as another user");
  peer_ = credentials.pid;
}

void ParcelLine::send(Bytes bytes, std::span<const int> descriptors) const {
  const Descriptor file(checked(memfd_create("parcel", MFD_CLOEXEC), "cannot make a parcel"));
  if (write(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes) ||
      descriptors.size() >= kMostDescriptors) {
    throw std::runtime_error("there is no room for a parcel");
  }
  std::vector<int> all(descriptors.begin(), descriptors.end());
  all.push_back(file.get());
  Envelope envelope;
  const size_t size = all.size() * sizeof(int);
  envelope.header.msg_controllen = CMSG_SPACE(size);
  cmsghdr* control = CMSG_FIRSTHDR(&envelope.header);
  control->cmsg_len = CMSG_LEN(size);
  control->cmsg_level = SOL_SOCKET;
  control->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(control), all.data(), size);
  checked(sendmsg(fd(), &envelope.header, MSG_NOSIGNAL), "the other process has hung up");
}

std::optional<Parcel> ParcelLine::receive(size_t most_bytes) const {
  Envelope envelope;
  const ssize_t received = recvmsg(fd(), &envelope.header, MSG_CMSG_CLOEXEC);
  if (received < 0 && errno == EAGAIN) return std::nullopt;
  const cmsghdr* control = received > 0 ? CMSG_FIRSTHDR(&envelope.header) : nullptr;
  if (control == nullptr) throw std::runtime_error("the other process has hung up");
  std::vector<int> all((control->cmsg_len - CMSG_LEN(0)) / sizeof(int));
  std::memcpy(all.data(), CMSG_DATA(control), all.size() * sizeof(int));
  Parcel parcel;
  for (const int descriptor : all) parcel.descriptors.emplace_back(descriptor);
  parcel.bytes = read_whole(parcel.descriptors.back(), most_bytes);
  parcel.descriptors.pop_back();
  return parcel;
}

void ParcelLine::stop_receiving() const { shutdown(fd(), SHUT_RD); }

}  // namespace ff
