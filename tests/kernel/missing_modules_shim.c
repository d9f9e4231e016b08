// Makes the kernel seem to lack the module that MISSING names: its netlink questions fail.
#define _GNU_SOURCE
#include <errno.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>

static int option(int socket, int name) {
  int value = -1;
  socklen_t size = sizeof(value);
  getsockopt(socket, SOL_SOCKET, name, &value, &size);
  return value;
}

static int is_for_missing_module(int socket, const struct nlmsghdr* question) {
  const int protocol = option(socket, SO_PROTOCOL);
  if (strcmp(getenv("MISSING"), "udp_diag") == 0) return protocol == NETLINK_SOCK_DIAG;
  return protocol == NETLINK_NETFILTER && NFNL_SUBSYS_ID(question->nlmsg_type) == NFNL_SUBSYS_CTNETLINK;
}

ssize_t send(int socket, const void* bytes, size_t size, int flags) {
  if (option(socket, SO_DOMAIN) == AF_NETLINK && is_for_missing_module(socket, bytes)) {
    errno = EINVAL;
    return -1;
  }
  return sendto(socket, bytes, size, flags, NULL, 0);
}
