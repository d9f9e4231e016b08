# Thirty-two sites

**Problem.** A fabric stopped at 16 sites, and the largest game networks have 24 to 31. Three things held it there: the four bits
of a hold's site, the search for a central panel, and the lab's own masks.

## A hold's fifth bit

| Option | Result |
|---|---|
| Widen the field, and move the flags beside it | A new format, and a conversion of every record at an agent's first start. Not built. |
| Take a spare bit of the state's byte | Chosen. Every stored table has 0 there, so the format stays. An older agent could misread only a table of a fabric whose files it refuses. |

## Central panels

The search tried every set of sites, which is 2^32 steps. Deleting central panels would have been smaller, but a map of networks
serves their users only if it can be applied to a running fabric.

The search now starts from sites' neighbourhoods, and swaps one voter at a time. The table has its excess over the least mean wait, in ms,
as mean and worst of 100 random maps of the globe. They are computed by a model of the search, beside an exhaustive one.

| Sites; copies | The best neighbourhood | Swaps from it | Swaps from the best three (chosen) | From all |
|---|---|---|---|---|
| 6; 3 | 2.0; 13.8 | 0.1; 6.8 | 0; 0 | 0; 0 |
| 10; 3 | 1.8; 10.8 | 0.1; 8.9 | 0; 0 | 0; 0 |
| 16; 3 | 1.7; 11.1 | 0.3; 4.5 | 0.05; 1.9 | 0; 0.4 |
| 16; 5 | 2.1; 12.1 | 0.3; 3.8 | 0.2; 2.8 | 0.04; 2.7 |

A present panel already stays if it is within 5 ms of the best, so three starts are enough. `status` runs the search in the packet thread.

## Five copies

The default could have followed the length of a file's `sites`. Then adding an eighth name would have changed `copies`, which a reload refuses.
So only the write that founds a fabric looks at that length. One that grows to eight sites keeps seven copies, as before.

## The lab

Its "no site" was 15, which was also the sixteenth site's number. A tag now has six bits for the site. One random run in about 250 has 17 to 32 sites.
They are rare since a run costs the square of its sites.

**Measured,** in virtual time: `scenarios/large/thirty-two-sites.toml` holds through two losses 8 s apart. 757 moved connections went on,
the worst 841 ms late, and the last of 706 resets came at 1,595 ms.

## A cost that the limit doubled

A forwarder begins with a transfer for each of its shards, and each had room for two sources in every possible site. They are now kept only for the sites that
are asked. In `rolling-restart`, in slow motion on crowded cores, a forwarder's handover paused packets for 9 to 17 ms with room for 16 sites, for 14 to 30 ms with
32, and for 3 to 11 ms since. On steady cores at `--slow 2` the worst delay of 18 runs is 8.5 to 13 ms, where 6ed565cc has 11.5 to 15.
That drill's limit of 50 ms is missed on a machine that loses half of its CPU, where delays reach 48 ms with no handover at all.
