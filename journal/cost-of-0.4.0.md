# What the fixes of 0.4.0 cost together

`flowfabric drill scenarios/large/many-hosts.toml`, on an idle 32-core AMD EPYC virtual machine. The two versions ran in turn, and all six runs held.

| | 0.3.0 (c47b0ba) | 0.4.0 (9432b6a) |
|---|---|---|
| `cost.product_cpu_s` | 212, 195, 208 | 210, 201, 197 |
| `fabric_delay_ms.p999` | 18.6, 15.3, 16.5 | 20.2, 12.4, 12.9 |
| `bystander_delay_ms.p999` | 15.6, 9.7, 10.9 | 10.6, 10.9, 10.8 |
| `reset_ms.max` | 1,790, 1,788, 1,789 | 1,782, 1,782, 1,784 |

No difference in cost shows. This drill does not use the kernel path, whose cost was not measured again.
