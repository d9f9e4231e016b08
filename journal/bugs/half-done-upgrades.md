# Half-done upgrades reset players

Found by a model-labelled tester, with the programs of 0.3.0. A forwarder cannot hear the hosts of another release, so it takes them for dead and resets their players.

| Mistake | It showed as | Now |
|---|---|---|
| The package is installed, and the forwarders of two sites restart early | 23 and 31 of 48 connections were reset, and every healthy host was retired. etcd checked only its record's version, which 0.3.0 did not write. | While that record is an earlier release's, a forwarder registers only once most hosts are upgraded. It waits with its route withdrawn, and logs why. |
| The stop misses one forwarder of 0.3.0 | 28 to 33 of 48 were reset. It was removed only after a new forwarder had run for 2 s. | An upgraded agent that restarts with its table removes the earlier forwarders, if they are in no majority of the sites. |

Neither reproduction resets anybody now, if the upgrade is finished within 90 s. After that long with forwarders in no majority of the sites, [hosts stop](fence-without-a-quorum.md).
Removing the earlier forwarders at any upgraded agent's start, or once most hosts are upgraded, was not taken: a canary, or many new hosts from a new image, would stop a working fabric.

The costs:

- If half of the registered hosts are gone, the new forwarders wait until some are retired by hand.
- If most sites' forwarders have restarted early and then one agent does too, the last forwarders of 0.3.0 are removed, and all players wait until the upgrade is finished.

What is left is 0.3.0's own behaviour, so the upgrade's steps check for it. Its forwarders that are still registered in most sites reset an upgraded host's players, and so does one that etcd cannot tell within a second.

Tests: `UpgradeTest`.
