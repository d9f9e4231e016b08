# An etcd without TLS drew only a warning

Found by a model-labelled review of 0.3.0: one delete, with no credential, reset a host's players. A file that names such an etcd beyond loopback is now refused.
The host is read by libcurl's parser, since `http://127.example` passed for loopback.

`etcd.insecure = true` allows it again, for a network that only the nodes reach, such as a drill's or a benchmark's. It saves the certificates, and nothing else.
An `https://` etcd with no client certificate is accepted with a warning, since a proxy or a tunnel may vouch for the node.

Test: `ConfigTest.RefusesAnOpenEtcdUnlessTheFileAllowsIt`.

**Cost.** A file of 0.3.0 that names such an etcd needs TLS or that setting, as the changelog's upgrade step says.
