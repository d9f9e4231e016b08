# A new place for the id ended every open UDP flow

**Found by** the testers of the operator's tools and of field setups, with `length = 4`. `why` blamed a conflict between the sites.

**Cause.** The gate read open flows' datagrams by the new layout. With 4 or 5 bytes, any but zeros name a stranger. With 6, one value in 256 does, and with 7 one in 65,536.

**Fix.** [The judge of changes](moved-port.md) counts a service's UDP flows as ending when their id gets a new place of under 8 bytes. `--force` ends them as flows whose server has gone.

Exempting the older flows was not chosen. The gate could then give a phone that inherits such a tuple to a server that it did not name.

**Cost.** The change needs `--force` while there are players.

**Test.** The case `ShortId` of `EachFieldOfAService`.
