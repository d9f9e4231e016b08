# With TLS, forwarders took in only 300 changes a second

Found by a model-labelled review of 0.3.0. At 500 a second they were 10 s behind after 15 s, and sent claimed ports to wrong servers. etcd sends each change in a TLS record of its own, one call of libcurl reads
about a hundred, and the follower rested for 400 ms after each call. The earlier measurement had no TLS.

`HttpClient::run` now reads until nothing waits, or for a thousand calls. Test: `EtcdTlsTest.ChangesThatHavePiledUpMakeFewSnapshots`, which counts snapshots and so needs no clock.

**Cost.** A burst of changes keeps the follower's thread busy until it has read them. That was not measured.
