# Three hosts that fell silent in turn stopped a forwarder's resuming

A tester who recorded players found this. etcd was down, five agents paused in turn, and the forwarders restarted meanwhile. Two of three never resumed, and logged no reason.

## Cause

The bookmark names two keepers of each shard's deposits. A third, or an heir's promise, left a mark that barred the whole resumption.

## Fix

For a shard with that mark, every host counts as a keeper of a deposit for every host. The shard grants again once all have confirmed a new one, and no other shard waits.
The promise lasts until the seat comes, if that is later. A forwarder that cannot resume logs why.

## Cost

While any host is dead and etcd is down, such a shard's home grants nothing.

The tests are `Resumption.WorksThoughManyHostsHadFallenSilentInTurn` and `Resumption.SoIsOneWhoseKeeperTheBookmarkHadNoRoomFor`.
