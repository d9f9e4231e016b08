# The script for a returning fixed port stops in its setup (N18)

It waits for released flows to end after 25 s of errors, as the manual of 0.5.0 promised. Without `udp_timeout_ms` they now last until their client has paused for 300 s, since that timer led live clients to a second server.
So that promise has been withdrawn on purpose, and the changelog says so.

With `udp_timeout_ms = 1000` the script runs to its end, and all five returning clients reach the second match.
