# A watch that a proxy had silenced

A model-labelled tester put a TCP proxy between the forwarders and etcd, and had its open connections stop relaying. A drain was confirmed, the site kept its route for the whole minute of the test,
and its forwarder said that etcd was reachable. The proxy answered TCP's keepalives, and the node's check of each second went by a new connection, which worked.

| Option | Finding |
|---|---|
| etcd's progress notifications | They come every ten minutes, unless the operator sets an experimental flag. Asking for one needs a stream in both directions, which the JSON gateway does not give over HTTP/1.1. Not tried. |
| Open a new watch whenever etcd's revision is ahead of the last change | An agent's watches are nearly always behind, since claims and other hosts raise the revision. So is every watch at a shared etcd. Each would be reopened every few seconds, and etcd would go through its history since the last change each time. |
| A key that every write touches | Exact and cheap to read, but it doubles the events of each claim, and misses a key that is written by hand. |
| **Ask whether the watched keys have changed** | Chosen. The check's own transaction asks for one name that is newer than the last change, and for the count of keys, which shows a deletion. |

The question is asked only if the watch has been quiet for a whole check while the revision moved, so a forwarder at an etcd of its own seldom asks it. etcd goes through all of the prefix's keys to answer.
An agent therefore skips one check for each hundred keys, a forwarder one for each thousand, and neither more than 30. The load at full scale was not measured.
Forwarders first had the agents' rate. A model-labelled review then showed a drain that took 31.5 s beside 4,000 claims, just after another program's write. It now takes 5.7 s.

A change that is owed for one more check ends the watch, as a broken connection would. If the next watch sticks at the same place, the node reads everything: a proxy that buffers whole answers passes no watch at all.
Reading everything at once was not taken, since an overloaded etcd has late watches too.

Tests: `SilentWatchTest`. A drain took 2 to 4 s, of which 0.5 s went on the first request after the silence, which met another dead connection.

## A new authority

libcurl keeps a parsed file of authorities for 24 hours. After the operator replaced the authority, every running node refused etcd's new certificates. That cache is now off, which costs a parse for each new connection.
Test: `EtcdTlsTest.ARunningClientTakesANewAuthority`.
