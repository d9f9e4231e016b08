# Recording whole services in etcd

## The problem

etcd held only the services' names. An agent whose file had a wrong address or port registered, passed its health check, got its
share of new connections, and refused them all: a quarter of all, with four hosts. Nothing was red.

## Options

| Option | Why not, or why |
|---|---|
| A fingerprint of the services | It refuses the node, but cannot say what differs. |
| Accept a node that serves *more*, and widen the record | No command would be needed to add a port. But one slip that widens a range would become the record, and lock out every correct node at its next start. |
| Let the most nodes decide | A rolling change begins as a minority of one, which is just what a slip looks like. |
| Take the services from etcd, and drop them from the files | The cleanest, but an agent must set up its addresses and serve its table while etcd is down, and every existing file would change meaning. |
| **Record them, and change them by a command** | Chosen. The operator's intent is the one thing that tells a change from a slip. |

The record holds each setting as text in one spelling (sorted addresses, merged port ranges), with defaults left out. So a new
setting needs no migration, and the message can quote both values. A new service at the end of the list still records itself,
since it contradicts nobody.

## What the first design missed

- An agent that restarts with its table does not wait for etcd, so it cannot be refused, and ending it would reset its players.
  It was the likeliest case, too: files are edited just before restarts. It now serves what it holds and closes its backends.
- Running nodes must not act on a difference, or `service update` would close every backend at once. They only report it.
- A starting node reads without a quorum, so it could be refused by a member that had not heard of the update. It reads again,
  with a quorum, before it gives up.
