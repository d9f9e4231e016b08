# Jumbo runs, a quicker MAC, and an idle node's memory

## The problem

At Kestrel's mix, sockets and copying were a quarter of a forwarder's time and a third of an agent's, and the MAC was 4% of each. Datagrams of equal length crossed the kernel
together only up to 1,452 bytes, so with a `max_datagram` of 8,900 each went alone.

## What was done

- **Jumbo datagrams form runs,** up to `max_datagram`, and may be padded by a sixteenth. A link's frames had no way to say where a datagram ends, so zeros now end it. Datagrams
  of ordinary size on a link are never padded. A network with an ordinary MTU gains nothing.
- **The MAC comes from intel-ipsec-mb** if the build finds it. [An earlier entry](engine.md#the-mac) refused that library, since OpenSSL's path must stay beside it for other processors. It does,
  and the builds with sanitizers use it. Alone, a tag of 100 bytes takes 35 ns in place of 86, and one of 8,890 bytes 460 in place of 1,600 to 2,600.

## What each gains

Six forwarders and six agents carried 600,000 connections of the mix in a calm, with `batch_ms = 3`, in slow motion at K = 2. The three builds ran side by side, three times. The figures are CPU seconds in 6 s.

| | Forwarders | Agents |
|---|---|---|
| Both changes | 8.87, 7.85, 7.54 | 5.87, 5.26, 5.20 |
| Without jumbo runs | 9.03, 8.19, 7.95 | 6.29, 5.92, 5.72 |
| With OpenSSL's MAC | 9.14, 7.83, 7.28 | 5.94, 5.22, 4.92 |

Jumbo runs save a forwarder 2 to 5%, and an agent 7 to 11%. The delays are the same. **The MAC's gain does not show here.** We expected 3%, and the runs differ by more than that, either way. [Profiles later showed it](cost-at-a-tenth.md#what-was-changed).

## An idle node's memory

Of a thin forwarder's 14 MB of private memory, 6 MB were [huge pages](huge-pages.md): one long array drew a page, and a stock of two more. A node now takes none until it has asked for 4 MB within 20 s.
The record of each seat's last holder took 1 MB for 16 sites, and would have taken 2 MB for 32. It is now kept only for the sites that exist.

**The total has not fallen.** With room for 32 sites and the other changes of 0.6.0, one of 120 thin forwarders had 15 MB, three seconds into its load. We have not measured these two changes alone, nor traced the rest.
One suspect is the heap that a start leaves behind, since each shard's transfer has room for two sources in each of 32 sites.

A forwarder also looked for itself among its siblings twice in each pass, which was 2.4% of a thin one's time with 200 siblings. It now does so once for each membership.

## Not done

Decoding and dispatch were 3% of a busy forwarder's profile, and were left alone.
