# Ten of 20,000 seeds break a promise with no known issue to blame

Seeds 94000001 to 94020000 ran at d7c37c6e. None gave a second server. These ten are not traced, have no test, and also fail at 406a12ec. Repeat one with `flowfabric simulate --seed SEED --kind KIND --runs 1`.

| Breach | Seeds and kinds |
|---|---|
| A wrong reset | 94006105, 94016382 and 94019106 (`race`), 94017894 (`overlap`) |
| A refusal in the calm | 94001301 (`one-fault`), 94002172 (`race`), 94003650 (`overlap`) |
| A reset about 3 s after a host lost its exits | 94007536 and 94010236 (`site-loss`) |
| A node sent to an empty address | 94001679 (`long`) |
