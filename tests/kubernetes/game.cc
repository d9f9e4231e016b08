// The tests' game server. It answers on TCP and UDP port 7777 with its host's name and what it was sent. With
// an argument it only waits, as a pod's sandbox does.
#include <netinet/in.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <string>
#include <vector>

namespace {

int open_port(int kind) {
  const sockaddr_in port{.sin_family = AF_INET, .sin_port = htons(7777)};
  const int opened = socket(AF_INET, kind | SOCK_CLOEXEC, 0);
  if (opened < 0 || bind(opened, reinterpret_cast<const sockaddr*>(&port), sizeof(port)) < 0) _exit(1);
  if (kind == SOCK_STREAM) listen(opened, SOMAXCONN);
  return opened;
}

// False if the other end has gone.
bool answer(int from, const std::string& name) {
  std::array<char, 2000> heard{};
  sockaddr player{};
  socklen_t size = sizeof(player);
  const ssize_t got = recvfrom(from, heard.data(), heard.size(), 0, &player, &size);
  if (got <= 0) return false;
  const std::string said = name + ' ' + std::string(heard.data(), got);
  return sendto(from, said.data(), said.size(), MSG_NOSIGNAL, &player, size) > 0;
}

}  // namespace

int main(int count, char** /*arguments*/) {
  std::signal(SIGTERM, [](int) { _exit(0); });
  if (count > 1) return pause();
  std::array<char, 256> name{};
  gethostname(name.data(), name.size() - 1);
  std::vector<pollfd> sockets{{open_port(SOCK_DGRAM), POLLIN}, {open_port(SOCK_STREAM), POLLIN}};
  while (poll(sockets.data(), sockets.size(), -1) > 0) {
    if (sockets[0].revents != 0) answer(sockets[0].fd, name.data());
    if (sockets[1].revents != 0)
      sockets.push_back({accept4(sockets[1].fd, nullptr, nullptr, SOCK_CLOEXEC), POLLIN});
    for (size_t at = 2; at < sockets.size(); ++at) {
      if (sockets[at].revents == 0 || answer(sockets[at].fd, name.data())) continue;
      close(sockets[at].fd);
      sockets[at].fd = -1;
    }
  }
  return 1;
}
