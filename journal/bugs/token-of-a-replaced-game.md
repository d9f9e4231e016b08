# A studio's token ruled the game that replaced its own

**Found by** the tester of games. After `poker` had taken the ports of a drained `racer`, racer's token claimed poker's ports and released its matches. So did the token of a closed game whose name was used again.

**Cause.** A token was tied to a name, and `service apply` took any new name on the same ports for a rename.

**Fix.** A rename needs `--rename OLD=NEW`. Without it, a drained service is replaced, as the manual's procedure meant, and an undrained one is refused: either guess would do harm. The record of services keeps every name that a token has had. A name that comes again gets a number, as in `racer@2`, and tokens are made for that. `service update` has no such record, and wants `--force` for an old name.

| Not chosen | Why |
|---|---|
| A time of issue in the token | It trusts the clocks, and agents of 0.6.0 would refuse every new token. |
| `key token` reads etcd | A launcher that makes a token for each match would stop with etcd. |
| Renaming as before, but without the tokens | A matchmaker's renewals would fail with no warning. |

**Cost.** Scripts that rename must add the option. A game that is closed and brought back needs new tokens. A replacement that 0.6.0 has already taken for a rename stays one, and only a new key ends those tokens. A command of 0.6.0 drops the record's new fields.

**Test.** `test_a_token_ends_with_its_service` and `TokenNames.StayWithOneServiceAndGoToNoOther`.
