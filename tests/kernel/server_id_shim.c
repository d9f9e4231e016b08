// ngtcp2's example server draws each of its connection ids as 18 random bytes, and has no option for them.
// Preloaded, this puts $SERVER_ID into each, as a game server's own generator of connection ids would.
#include <stdio.h>
#include <stdlib.h>
#include <sys/random.h>

int gnutls_rnd(int level, void* data, size_t size) {
  (void)level;
  if (getrandom(data, size, 0) != (ssize_t)size) abort();
  for (int at = 0; size == 18 && at < 8; ++at)
    sscanf(getenv("SERVER_ID") + 2 * at, "%2hhx", (unsigned char*)data + 1 + at);
  return 0;
}
