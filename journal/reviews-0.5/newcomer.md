# A newcomer's trial of the manual

This trial was made by a model with no knowledge of the project. It worked from the README, `docs/` and the two BIRD files
that the manual names, and opened the source only to check the code tour. Each trial ran once, on 0.5.0.

It used programs that were already built. So it did not try the build, the package, the systemd units, their unprivileged
user, or IPv6.

## The quick start

Steps 2 to 5 ran as written, in another folder. Two of the six connections had their servers outside site 0, and went on.
The other four were reset, and `why` named each of them.

## Three sites

Eleven network namespaces on two cores stood for the six machines, the three routers, an upstream router and a client. The
links had no added delay. Each machine had its own `/run` and `/dev/shm`. etcd with TLS, BIRD and the nodes were started
as root by a script. The files from `init` and the page's BIRD configurations needed only other paths, and a session from
each router to the upstream one. Every check that was run printed what the page says.

Twelve TCP and twelve connected UDP clients came in through `ams`, and each sent a request every 50 ms. Then the router of
`ams` began to drop everything, and the site's processes were killed.

| Server | Clients | Outcome | Longest silence |
|---|---|---|---|
| In `fra` or `lon` | 7 TCP, 8 UDP | All went on with the same server. | 0.26 s |
| In `ams` | 5 TCP | All were reset. | 1.15 s |
| In `ams` | 4 UDP | All got `ECONNREFUSED`. | 1.57 s |

Twenty-four clients that connected afterwards were all served.

## The code tour

The changes were located by reading the code. None was made or compiled.

| Change | Where the tour leads | What the code showed |
|---|---|---|
| A counter | `FF_COUNTERS`, the event's place, the metrics page and `kHandoverVersion` | That is right. |
| A node's key | `Settings` or `config.h`, `read_node`, `check_reload` and the configuration page | That is right, but a handover has its own list of keys that may not change. |
| A placement rule | `Placement`, `read_service`, `terms_of`, `choose_host` and `lab/sim/plan.cc` | That is right, but two functions are named `terms_of`. |

## Where the manual fell short

Nothing stopped the trial. These points were missing or needed a guess.

| Page | Finding | Mended |
|---|---|---|
| Code tour | It left out the list of keys in `src/node/handover.cc`. | Yes |
| Quick start | It did not say whose address `203.0.113.2` is, or why two nodes do not answer. | Yes |
| Deploy | Step 4 has no example of the upstream session, and does not say that it too must fail fast. When a whole site is lost, that session is what moves the players. The trial gave it BFD. | No |
| Deploy | It does not say how to start the nodes without systemd. `init` prints those commands. | No |
| Deploy | Step 7 asks for a check of each protocol, but the trial server and `curl` cover only TCP. | No |

The deployment page was left alone because another change to it was under way.
