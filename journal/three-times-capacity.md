# Three times capacity, and the refusals after a site's loss

All runs are on four cores of a busy machine, with Kestrel's links and one forwarder a site.

## New connections at three times capacity

The six forwarders shared one core, beside 50,000 open connections of two packets a second. A storm of new TCP connections lasted 5 s. One run each:

| Offered a second | Opened a second | Slowest answer | Open connections late or reset | Their worst delay |
|--:|--:|--:|--:|--:|
| 120,000 | 68,000 | 1,836 ms | 0 | 102 ms |
| 210,000 | 57,000 | 1,835 ms | 0 | 87 ms |

The second row serves 85% of the first. The first pays for refusals too, so the capacity is about 74,000 by extrapolation, and the second row serves about 78% of that. The aim was 80%.
The policy is unchanged from [the window](admission-window.md).

In virtual time, a refusal costs a tenth of an opening and the core is ten times slower. There, three times the capacity is served at about 70%, and open connections wait under 100 ms.
At 3.3 times, one forwarder's socket overflows while it votes in the others' rounds, and 36 clients of 360,000 needed a third SYN. Nothing slows the rounds that go to one slow home.

## Longer turns made it worse

A site's loss at 480,000 connections, on cores that were over 90% busy, refused 16,000 new ones. In the worst half second, two forwarders' inboxes were behind for 40% of the time, and their windows shut for 10%.
For the rest, their lines were served at 32 starts a pass, and a pass took 5 ms.

We guessed that those fixed amounts for each pass were the fault, and let them grow with the time between passes. At 540,000 connections, in turn:

| | Refused | Late | Last reset, ms |
|---|--:|--:|--:|
| **Fixed turns** | 10,524; 11,459 | 9; 14 | 1,728; 1,716 |
| More starts | 17,408; 19,574 | 39; 351 | 2,040; 1,813 |
| More starts, and longer turns for the inbox | 24,792; 21,983 | 1,405; 641 | 2,399; 1,988 |

The cores had no time to give, and the storm only lasted longer. The cure for these refusals is a cheaper storm. The trial is `experiments/longer_turns.patch`.
