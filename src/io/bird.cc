#include "io/bird.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <set>

#include "io/descriptor.h"

namespace ff {
namespace {

std::vector<std::string> words_of(const std::string& line) {
  return absl::StrSplit(line, ' ', absl::SkipEmpty());
}

// Each line of a reply begins with a space, or with a code of four digits. A space after the code ends the
// reply.
class BirdConnection {
 public:
  explicit BirdConnection(const std::filesystem::path& path)
      : socket_(checked(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "cannot open a socket")) {
    const timeval patience{.tv_sec = 1};
    for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO})
      checked(setsockopt(socket_.get(), SOL_SOCKET, option, &patience, sizeof patience),
              "cannot set a timeout");
    sockaddr_un address{.sun_family = AF_UNIX};
    path.native().copy(address.sun_path, sizeof address.sun_path - 1);
    checked(connect(socket_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address),
            path.native());
    read_reply();  // Its greeting.
  }

  // The words of each line.
  std::vector<std::vector<std::string>> ask(const std::string& command) {
    const std::string line = command + '\n';
    checked(send(socket_.get(), line.data(), line.size(), MSG_NOSIGNAL), "cannot send");
    return read_reply();
  }

 private:
  static constexpr size_t kCodeBytes = 5;

  std::vector<std::vector<std::string>> read_reply() {
    std::vector<std::vector<std::string>> lines;
    for (;;) {
      const std::string line = read_line();
      const bool has_code = line.size() >= kCodeBytes && line.front() != ' ';
      lines.push_back(words_of(line.substr(has_code ? kCodeBytes : 0)));
      if (has_code && line[kCodeBytes - 1] == ' ') return lines;
    }
  }

  std::string read_line() {
    while (unread_.find('\n') == std::string::npos) {
      std::array<char, 4096> bytes{};
      const ssize_t size = TEMP_FAILURE_RETRY(recv(socket_.get(), bytes.data(), bytes.size(), 0));
      if (size <= 0) throw std::runtime_error("no answer");
      unread_.append(bytes.data(), static_cast<size_t>(size));
    }
    std::string line = unread_.substr(0, unread_.find('\n'));
    unread_.erase(0, line.size() + 1);
    return line;
  }

  Descriptor socket_;
  std::string unread_;
};

IpAddress first_bits_of(IpAddress address, size_t bits) {
  for (uint8_t& byte : address.bytes) {
    const size_t kept = std::min<size_t>(bits, 8);
    byte &= static_cast<uint8_t>(0xff00 >> kept);
    bits -= kept;
  }
  return address;
}

// The first word of a route's line is its prefix.
void remove_covered(std::vector<IpAddress>& addresses, const std::vector<std::vector<std::string>>& routes) {
  std::map<std::pair<bool, size_t>, absl::flat_hash_set<IpAddress>> prefixes;  // By family and length.
  for (const std::vector<std::string>& route : routes) {
    if (route.empty()) continue;
    const std::pair<std::string, std::string> parts = absl::StrSplit(route[0], '/');
    const std::optional<IpAddress> first = IpAddress::parse(parts.first);
    size_t bits = 0;
    if (!first || !absl::SimpleAtoi(parts.second, &bits)) continue;
    bits += first->is_v4() ? 96 : 0;
    prefixes[{first->is_v4(), bits}].insert(first_bits_of(*first, bits));
  }
  for (const auto& kind : prefixes) {
    std::erase_if(addresses, [&](const IpAddress& address) {
      const auto [v4, bits] = kind.first;
      return address.is_v4() == v4 && kind.second.contains(first_bits_of(address, bits));
    });
  }
}

// `show route exported` lists what has passed the filter, but BGP drops a route that has no next hop. Returns
// a condition for the routes that get one from the session's channels.
std::string having_next_hops(const std::vector<std::vector<std::string>>& details) {
  std::string condition = "false";
  std::string channel;
  for (const std::vector<std::string>& line : details) {
    if (line.size() == 2 && line[0] == "Channel") channel = line[1];
    if (line.size() < 4 || line[0] != "BGP" || line[2] != "hop:" || line.back() == "::") continue;
    if (channel == "ipv4" || channel == "ipv6")
      condition += fmt::format(" || net.type = NET_IP{}", channel.back());
  }
  return condition;
}

}  // namespace

BirdExports ask_bird(const std::filesystem::path& socket, const std::vector<IpAddress>& addresses) {
  BirdConnection bird(socket);
  BirdExports exports{.missing = addresses};
  for (const std::vector<std::string>& protocol : bird.ask("show protocols")) {
    if (protocol.size() < 2 || protocol[1] != "BGP") continue;
    ++exports.sessions;
    if (std::ranges::count(protocol, "Established") == 0) continue;
    ++exports.established;
    if (exports.missing.empty()) continue;
    const std::string& name = protocol[0];
    const std::string is_sent = having_next_hops(bird.ask(fmt::format("show protocols all '{}'", name)));
    remove_covered(exports.missing,
                   bird.ask(fmt::format("show route exported '{}' where {}", name, is_sent)));
    // The filter may set one too, which only `export` shows.
    if (exports.missing.empty()) continue;
    remove_covered(exports.missing,
                   bird.ask(fmt::format("show route export '{}' where defined(bgp_next_hop)", name)));
  }
  return exports;
}

std::filesystem::path find_bird_socket() {
  constexpr size_t kColumnsWithAPath = 8;
  std::set<std::filesystem::path> found;
  std::ifstream sockets("/proc/thread-self/net/unix");
  for (std::string line; std::getline(sockets, line);) {
    const std::vector<std::string> row = words_of(line);
    if (row.size() == kColumnsWithAPath && std::filesystem::path(row.back()).filename() == "bird.ctl")
      found.insert(row.back());
  }
  if (found.size() == 1) return *found.begin();
  throw std::runtime_error(fmt::format("{} named bird.ctl; start BIRD, or set routing.socket",
                                       found.empty() ? "no socket is" : "several sockets are"));
}

}  // namespace ff
