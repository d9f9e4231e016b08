# Members that join an etcd after `--force-new-cluster` can differ from it

The tester of the operator's tools found this, in 4 of 4 runs on etcd 3.4.23. It is open, and has had no attempt and no test.

**How it showed.** The last member was killed and forced apart. After `etcd accept` or `etcd rebuild`, two members were added. The three had the revisions 2052, 14 and 14, and different hashes. When the forced member died, every change failed. Emptying etcd and rebuilding it mended that.

**Cause.** Not traced. It is probably in etcd. The control, with no forced member, was void: its etcd never had a leader.
