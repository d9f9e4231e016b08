# What the fixes of 0.4.0 cost together

`flowfabric drill scenarios/large/many-hosts.toml`, on an idle 32-core AMD EPYC virtual machine. The two versions ran in turn, and all six runs held.

| | 0.3.0 (c47b0ba) | 0.4.0 (9432b6a) |
|---|---|---|
| `cost.product_cpu_s` | 212, 195, 208 | 210, 201, 197 |
| `fabric_delay_ms.p999` | 18.6, 15.3, 16.5 | 20.2, 12.4, 12.9 |
| `bystander_delay_ms.p999` | 15.6, 9.7, 10.9 | 10.6, 10.9, 10.8 |
| `reset_ms.max` | 1,790, 1,788, 1,789 | 1,782, 1,782, 1,784 |

No difference in cost shows there. The later fixes, with the ledger, were timed in the same way, and those six runs held too.

| | 458836c | 35b03fc |
|---|---|---|
| `cost.product_cpu_s` | 207, 205, 213 | 217, 234, 218 |
| `fabric_delay_ms.p999` | 17.7, 15.8, 19.7 | 16.2, 30.5, 18.6 |
| `bystander_delay_ms.p999` | 13.8, 10.6, 11.3 | 10.3, 16.8, 11.1 |
| `reset_ms.max` | 1,783, 1,787, 1,794 | 1,780, 1,773, 1,740 |

They cost 5% more CPU at the median. In the second run of 35b03fc the machine's cores waited 22 s for their host, against 1 or 2 s in the others. This drill does not use the kernel path, whose cost was not measured again.

All of the fixes up to 68673a8 were then timed against 0.3.0. All six runs held.

| | 0.3.0 (c47b0ba) | 68673a8 |
|---|---|---|
| `cost.product_cpu_s` | 205, 203, 208 | 226, 221, 230 |
| `fabric_delay_ms.p999` | 15.1, 20.6, 13.6 | 19.8, 22.0, 17.4 |
| `reset_ms.max` | 1,783, 1,792, 1,784 | 1,777, 1,786, 1,785 |

That is 10% more CPU at the median.
With the fixes up to a9a0bf1 it is 13%, and again all six held.

| | 0.3.0 (c47b0ba) | a9a0bf1 |
|---|---|---|
| `cost.product_cpu_s` | 200, 189, 190 | 215, 217, 214 |
| `fabric_delay_ms.p999` | 27.1, 11.8, 13.3 | 19.6, 18.6, 15.1 |
| `reset_ms.max` | 1,780, 1,791, 1,777 | 1,776, 1,773, 1,770 |
