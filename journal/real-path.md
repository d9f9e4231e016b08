# The real path, at one host's share

`bench/run kernel_share` gives one host its share of Kestrel, with real sockets, beside a plain router and DNAT.
