# The emulated TCP's timeouts and window

## The problem

On Kestrel's links, young Linux connections were late after a site's loss, and emulated ones never were. Linux's first timeout is three times the
handshake; ours was the path's round trip plus 200 ms. With no congestion window, ours also kept a slow pair of machines full.

## What we chose

The timeout now comes from the measured handshake, which includes the time for which the fabric holds the SYN-ACK. The checker excuses a miss if the client's next try
came too late for any fabric, so a slow handshake would have bought excuses. Each end therefore keeps a second estimate, of the path alone, and the checker is told that one.

## What failed

We played each variant against the checker's perfect fabric, with 5% loss:

| Variant | Charged to a perfect fabric |
|---|--:|
| Linux's window, and every round trip as measured | 23, and 1 in a second test, after a lost ACK had tripled a timeout |
| Round trips after the handshake capped at the path's and a delayed ACK | 22 |
| The same, and a window of at least 4 | 2 |
| Of at least 6, or 10 | 0 |

A small window makes a byte wait for a round trip that the checker knows nothing of. We took 10, the initial window. That is kinder than Linux under repeated loss.

The new timeouts at first made 5 of 2.1 million connections late in Kestrel's drill. Those that we read had lost two small segments, and resent the second only after the first was
acknowledged. We asked the kernel: it joins them at the timeout. With that, 9 of 7.8 million were late, on busier machines. At that point we sent no tail loss probe, which
would come after twice the round trip and 200 ms, so beyond 200 ms a young emulated connection is slower than one with SACK.

## The tail loss probe

A drill then failed where table lag had stretched a handshake to 385 ms on an 80 ms path: the first timeout was 1,155 ms. We guessed that Linux's probe would save such a client, and asked the kernel.

| Lost | The emulator resent the oldest byte after | Linux |
|---|--:|--:|
| One segment | 1,155 ms | 970 ms |
| Two, 125 ms apart | 1,155 ms | 2,110 ms |

With two, Linux probes the newest, ignores its SACK because that came quicker than the handshake, and starts the timeout again. So the emulator was too harsh in one case and too kind in the other. It now does both,
but only where the timeout is over two round trips and 200 ms. Elsewhere Linux's probe shifts the schedule by one step, either way, and we kept the plain doubling.
