# Safe by default

| Door | Options | Chosen |
|---|---|---|
| etcd without TLS | Print `openssl` commands; run `openssl`; use libcrypto, which the program links already. | libcrypto: no new dependency, and no recipe to mistype. The package's deployment test installs the files with the commands that `init` prints. |
| Its settings | etcd's YAML file, or Debian's `/etc/default/etcd`. | The second. With a YAML file, etcd 3.4 turns its JSON gateway off. |
| Client certificates | One for each node, or one for all. | One. The nodes share the fabric's key anyway, and etcd's gateway cannot tell clients apart. |
| A plain etcd in a hand-written file | Refuse, or warn. | Warn: the files of 0.2.0 must open, and drills on several machines use one. `init` writes none beyond loopback. |
| The admin token | A new token for reading, or for changing. | For changing, so the secret that is already in every Prometheus loses its power and no scrape breaks. |
| A `"udp"` link | Match a gateway's address and port, or its address. | Its address. A gateway spreads its load over a forwarder's threads by sending from several sockets. |

The loopback tests turned out to send from an address that was no gateway's, which shows that the list had never been checked.

The `weights` drill passed with equal weights because no figure said where connections went. The busiest host's share is 0.674 with
the drill's weights (0.67 by arithmetic), and 0.117 with equal ones.

The node, key and scenario readers were given 139 variants of five files, as other editors and keyboards write them. None was
misread or crashed, and each refusal named its line.
