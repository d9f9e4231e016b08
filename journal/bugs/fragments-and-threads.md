# With threads, short datagrams overtook fragmented ones

**Found by** the tester of clients.

**How it showed.** 215 to 301 of 400 pairs were swapped with `--threads 4`.

**Cause.** Only the first fragment has ports, so the others went to another thread, and met it at a home.

**Fix.** The program that chooses the queue notes the first fragment's hash by addresses and id, and the others follow it. No pair was swapped then.

**Cost.** 64 kB of kernel memory, and one lookup for each fragment.

**Tests.** `test_a_forwarders_threads_keep_the_order_of_fragmented_datagrams`.
