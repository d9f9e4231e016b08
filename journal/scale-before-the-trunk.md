# The large runs before the trunk

These are of commit 077f3ca, on 24 machines of 6 cores, with clients that send the tail loss probe. [Scale](../docs/reference/scale.md) has today's runs.

| Connections | New a second | Gbit/s | Forwarders, hosts | Batch, ms | Late, of all attempts | `fabric_delay_ms` p50, p99, p999 | Last reset, ms | Cores: forwarders, agents |
|---|---|---|---|---|---|---|---|---|
| 91,000 | 4,500 | 0.12 | 1,200, 240 | 8 | 17 of 369,000 | 38, 96, 159 | 1,433 | 23.0, 5.3 |
| | | | | | 24 | 38, 117, 362 | 1,770 | 22.8, 5.2 |
| | | | | | 19 | 38, 102, 165 | 1,640 | 22.8, 5.2 |
| 3.0 million | 150,000 | 3.9 | 48, 24 | 3 | 370 of 12.3 million | 25, 53, 78 | 1,530 | 10.2, 5.5 |
| | | | | | 349 | 24, 49, 80 | 1,646 | 10.2, 5.4 |
| | | | | | 343 | 23, 50, 72 | 1,574 | 9.9, 5.3 |
| 4.6 million | 225,000 | 5.9 | 48, 24 | 4 | 700 of 18.5 million | 33, 66, 87 | 1,523 | 11.1, 6.5 |
| 6.1 million | 300,000 | 7.9 | 48, 24 | 5 | 1,479 of 24.6 million | 43, 102, 139 | 1,678 | 12.8, 7.9 |
| 30 million, nearly all silent (`kestrel-table`); void | 5,000 | 0.24 | 72, 48 | 4 | 22, and 2,680 resets | 23, 38, 48 | 2,143 | 8.2, 3.8 |

At 6 million each machine sent 1 Gbit/s and lost packets. The silent 30 million is void because the lab carried players' packets late: it lost 2,680 on their way to one machine, and as many of the 5 million resets were late.
