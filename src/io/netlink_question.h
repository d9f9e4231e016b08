// A question to a part of the kernel that has answered by the time that the call returns.
#pragma once

#include <libmnl/libmnl.h>
#include <sys/socket.h>

#include <array>

#include "io/descriptor.h"

namespace ff {

// Calls `take` with each answer, and returns the error's number, or 0. The socket must not block.
int ask_netlink(const Descriptor& socket, const nlmsghdr& question, auto take) {
  if (send(socket.get(), &question, question.nlmsg_len, 0) < 0) return errno;
  const auto on_answer = [](const nlmsghdr* answer, void* taker) {
    (*static_cast<decltype(take)*>(taker))(*answer);
    return MNL_CB_OK;
  };
  alignas(nlmsghdr) std::array<uint8_t, 16384> bytes;
  for (;;) {
    const ssize_t size = recv(socket.get(), bytes.data(), bytes.size(), 0);
    if (size < 0) return errno;
    const int result = mnl_cb_run(bytes.data(), static_cast<size_t>(size), 0, 0, on_answer, &take);
    if (result == MNL_CB_ERROR) return errno;
    if (result == MNL_CB_STOP || (question.nlmsg_flags & NLM_F_DUMP) != NLM_F_DUMP) return 0;
  }
}

}  // namespace ff
