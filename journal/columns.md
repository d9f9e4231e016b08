# A column of all sites on each machine

## The problem

A drill's machines each had a part of one site, so every tunnelled packet and every vote crossed the test network. That network carries about 0.7 Gbit/s a machine, and Kestrel would have needed 170 machines.

## Options

| Layout | Between machines | What it cannot show |
|---|---|---|
| A part of one site on each machine | Nearly everything | |
| **A column: the nth part of every site's forwarders, hosts and players** | Displaced players, liveness, and etcd | A real cut or loss of power |
| Columns, and displaced players keep their column | Least | The storm between lanes after a loss, which is the main job's hardest part |

[An earlier trial](few-machines.md) rejected columns, since 108 small forwarders cost more than 36 busy ones. At Kestrel's size the fleet is large in either layout, so that cost is no longer the layout's.
We left out the third, since a real router knows nothing of lanes.

## Measured

Six network namespaces as machines, 72 nodes, and Kestrel's mix with 10,000 standing connections, one run each: about 300 Mbit/s crossed between the machines by sites, and about 90 in columns.
The nodes shared three cores and starved, so this shows only that the layout takes effect. It has not been run on real machines, or with more than six columns.
