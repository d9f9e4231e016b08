// Gives a client the ports from FIRST_PORT on. Linux might give it one that another client has just left.
#include <netinet/in.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int bind(int fd, const struct sockaddr* address, socklen_t size) {
  static int used;
  if (address->sa_family != AF_INET) return (int)syscall(SYS_bind, fd, address, size);
  struct sockaddr_in own = *(const struct sockaddr_in*)address;
  own.sin_port = htons(atoi(getenv("FIRST_PORT")) + used++);
  return (int)syscall(SYS_bind, fd, &own, sizeof(own));
}
