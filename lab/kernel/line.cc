#include "lab/kernel/line.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <nlohmann/json.hpp>

#include "control/config/toml_reader.h"

namespace ff::lab {
namespace {

constexpr const char* kSocket = "lab.sock";
constexpr size_t kMaxMessageBytes = 65536;

Descriptor open_folder(const std::filesystem::path& folder) {
  return Descriptor(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

Descriptor open_socket(int flags) {
  return Descriptor(
      checked(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | flags, 0), "cannot open a socket"));
}

// Through the folder's descriptor, because a socket's own path may have only 107 bytes.
template <typename Call>
int call_with_address(Call call, const Descriptor& socket, const Descriptor& folder) {
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format("/proc/self/fd/{}/{}", folder.get(), kSocket)
      .copy(address.sun_path, sizeof(address.sun_path) - 1);
  return call(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address));
}

void send_json(const Descriptor& socket, const nlohmann::json& message) {
  const std::string text = message.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  send(socket.get(), text.data(), text.size(), MSG_NOSIGNAL);
}

nlohmann::json receive_json(const Descriptor& socket) {
  std::string text(kMaxMessageBytes, '\0');
  const ssize_t size = recv(socket.get(), text.data(), text.size(), 0);
  if (size <= 0) throw std::runtime_error("the lab ended without an answer: see its lab.log");
  text.resize(static_cast<size_t>(size));
  return nlohmann::json::parse(text);
}

}  // namespace

Line::Line(const std::filesystem::path& folder)
    : folder_(open_folder(folder)), listener_(open_socket(SOCK_NONBLOCK)) {
  if (flock(folder_.get(), LOCK_EX | LOCK_NB) < 0)
    throw InputError("a lab is already running in " + folder.string());
  unlinkat(folder_.get(), kSocket, 0);
  checked(call_with_address(bind, listener_, folder_), "cannot make the lab's socket");
  checked(fchmodat(folder_.get(), kSocket, 0600, 0), "cannot protect the lab's socket");
  checked(listen(fd(), SOMAXCONN), "cannot listen on the lab's socket");
}

Line::~Line() { unlinkat(folder_.get(), kSocket, 0); }

void Line::answer(const std::function<std::string(const Words&)>& respond) const {
  const Descriptor caller(accept4(fd(), nullptr, nullptr, SOCK_CLOEXEC));
  if (caller.get() < 0) return;
  try {
    send_json(caller, {{"answer", respond(receive_json(caller).get<Words>())}});
  } catch (const InputError& error) {
    send_json(caller, {{"refused", error.what()}});
  } catch (const std::exception& error) {
    send_json(caller, {{"failed", error.what()}});
  }
}

std::string ask_lab(const std::filesystem::path& folder, const Words& request) {
  const Descriptor socket = open_socket(0);
  if (call_with_address(connect, socket, open_folder(folder)) < 0) {
    throw InputError(
        fmt::format("no lab is running in {} ({})", folder.string(), std::generic_category().message(errno)));
  }
  send_json(socket, request);
  const nlohmann::json reply = receive_json(socket);
  if (reply.contains("refused")) throw InputError(reply["refused"].get<std::string>());
  if (reply.contains("failed")) throw std::runtime_error(reply["failed"].get<std::string>());
  return reply.at("answer").get<std::string>();
}

bool is_lab_running(const std::filesystem::path& folder) {
  return flock(open_folder(folder).get(), LOCK_SH | LOCK_NB) < 0 && errno == EWOULDBLOCK;
}

}  // namespace ff::lab
