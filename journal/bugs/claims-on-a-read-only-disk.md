# With a read-only `state_dir`, no claim ever ended

A tester of the operator's tools found this. Released and lapsed claims stayed in etcd, so other hosts got 409, and a drained host kept getting those ports' players.

**Cause.** A book that cannot save an end renames its file, so that the next agent doubts it. That threw too, before the release reached etcd.

**Fix.** The release goes on if the file cannot be renamed. The next agent checks every stored claim against etcd anyway.

**Cost.** If etcd is also down when that agent starts, it goes by the old file until etcd is back.

**Test.** `test_claims_end_though_the_disk_has_turned_read_only`.
