# Running Kestrel whole

## The question for more machines

One machine of 32 cores carries 7% of Kestrel, and refuses millions at 10%. So it cannot say what breaks at 30 million connections. Only more machines can answer these:

1. Do columns keep a connection's traffic on one machine when there are more than six of them, and what does a column of 560,000 connections cost in cores and in traffic between machines?
   Sixteen machines of 8 cores with three tenths of Kestrel give each the load that it would have in the whole, and so are the fewest that can size the whole run.
2. What breaks first in the whole scenario, through the loss of a site? That takes 40 to 50 such machines, as the first answer decides.

## What makes a run void

This was decided before the first run. A run is void if the drill says so, since it could not offer the load or its own network lost packets, or if a machine was lost.
A machine that fails `scripts/vet-machines` is replaced once; if it has to stay, the run says so. Every run is listed.
