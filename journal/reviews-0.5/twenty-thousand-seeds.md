# A batch of 20,000 fresh seeds

    flowfabric simulate --seed 8300000 --runs 20000 --allow-known-issues

It ran on commit 1aeab09a, where the simulator draws copies and changes of sites. No run had a second server, wrong or doubled data, a stray or a hang.
Of the 65 runs that broke a promise, 57 met only known issues and stated limits. These are the other eight. The readings are from traces, and nobody has checked them independently.

| Seed | Finding | Reading |
|---|---|---|
| 8314888 | Wrong UDP reset | Two sites were cut off, but one had been frozen for 15 s already. So the others saw one site fall silent alone, which is a stated limit. |
| 8305332 | Wrong UDP reset | A host was away for long enough to be called dead, and its client was reset. The client opened the same 5-tuple again just as the host came back, and the last copy of the old error, sent 24 ms after that return, ended the new flow. |
| 8308542, 8315554, 8315668 | Refused in a calm | Not traced |
| 8302784, 8315353 | A new UDP flow's answer took 2.14 s. | Not traced |
| 8307265 | A forwarder was not announced 10 s after the faults. | Not traced |
