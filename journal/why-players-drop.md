# Saying why a player dropped

In a model-labelled trial, `why` knew nothing of a crashed server or of a player that lost 60% of its packets to a limit. It gave a released match as "no host had the connection", and needed the
fabric's key. No log named a player, and four knocks a second at unclaimed ports paged.

## The read token

| Option | Outcome |
|---|---|
| Send the token to each node. | Not built. The commands send no token, since anybody may listen at a stopped node's port, and `remote_commands` takes none. |
| Let one node ask the others. | Not built. A node would need an HTTP client for the whole fabric, and its loss would hide everything. |
| Sign with the token, as the commands do with the key. | Chosen. A node accepts that for the GETs that the token may read. A forwarder lists the nodes from its own copy of etcd, so no certificate is needed either. |

## The log

The nodes already kept their endings in a ring, so the log is only a reader of that ring. The packet thread copies up to 1,000 entries of each when the writer has rested for 100 ms.
What the ring drops unread is the count of lines left out. The reader's place is handed over with the ring, so a successor repeats nothing.

spdlog's asynchronous logger was not used. It formats on the caller's thread, and blocks in opening a pipe that nobody reads.

## Causes

A server's closed port and its RST are noted beside the refusals, since a game or a flood may make many. An orderly close is not noted: there are 1.5 million a second, and a crash with
nothing unread looks the same until the client writes.

The kernel drops over-limit packets without waking anybody. It leaves a dropped packet's tuple in one of 64 places, if that is free, and the forwarder empties them. With many such flows that is a sample.

No package of Grafana was at hand, so the dashboard has still not been seen in one.

Tests: `kernel.why`, `AdminTest`, `tests/control/alerts_test.yml`.
