# Refusing the flows that a restored table may have lost

[An earlier entry](absence-is-no-evidence.md#a-flow-that-the-table-lacked-had-ended) left two ways for an older copy of an agent's table to give a UDP flow a second server. It rejected refusals as too dear, without trying them. A second server ranks worse than a refusal, so we tried.

## The host has several servers

The votes lead the flow back to its host, but name no backend.

| Option | Outcome |
|---|---|
| Refuse every unknown UDP flow at that host for 300 s | Safe, but every restart in a container would close its host. |
| Put the backend in the vote | A round wins before the backend is chosen, and the route that would bring it may be lost. |
| **Refuse only the flows that had a vote before** | Built. It costs a flag in `Grant`, `Vouch`, `Chosen` and `Admit`. |

The round that first opened the flow had a quorum, and the host frees none of its votes. So every later quorum has a home whose vote is older than the new round, and its grant says so.
The gate then makes a hold that has lost its server, as it does for a released port, and that hold answers with errors.
The flag errs toward refusal. In those 300 s it also turns away a client that reuses the port of a flow that has just ended, and a new flow that needed a second round.

## The ledgers are lost too

Now no node has a record. In the twin run the table is the latest and the same datagrams begin new flows, so those must be refused as well.
A rebuild could already vote on TCP alone while it waits out a dead host. It now does so until the doubt is over, and 20 s more. The home has not caught up meanwhile, so no other home can copy its ignorance, and no ledger records it.
To send unknown flows to the doubted host instead would be right only if one host is in doubt, and a fleet in containers restarts together.

The price is 320 s of refused new UDP flows if agents and most forwarders all restart without `/dev/shm`. Listed flows and TCP go on.
A client that ignores its errors for all that time is then a new flow, as it is after 20 s at a closed port.

## The copy has a hold of the tuple's earlier flow

We found this by reading. Such a hold would hand the later flow to the earlier one's server. If the earlier flow ended by a pause, its hold has run out in the copy too, so a doubted agent now lets no expired UDP hold deliver.
One case is left. The earlier flow ended at a closed port, the client reopened from the same port at another server, the first server came back, and the table was restored, all within 300 s of the copy.
With the ledgers lost, that looks like a plain restart whose flow has gone on. To refuse it would end every UDP flow at each restart in a container, so the manual states it as a limit.

## Results

In each script of `ARolledBackTable` a flow reached a second server before. Now all 48 get errors. In the first, 48 newcomers of 48 are served at once. In the second, TCP newcomers are served at once, and UDP ones after the wait.
