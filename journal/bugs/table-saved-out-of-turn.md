# Three slips in the agent's files

The model-labelled tester of stored state left these as leads. The first two concern only a table that must stay on a disk.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| A successor that failed wrote its stale pages over the running agent's file. | `~TableOnDisk` always saved. | A successor saves at its end only if it has run. | `TableFileTest.OnADiskIsLeftAloneByASuccessorThatFails` |
| A first packet reached its server before its hold was in the file, so a kill could lose a delivered flow. | A TUN device is written at once, and the table at the end of the pass. | A new hold is saved before the next packet goes to a server. | `TableFileTest.OnADiskSaysWhenAHoldIsUnsaved` covers the table's part. No test kills an agent in that instant. |
| An `identity` file that was cut in half made the agent say that etcd had lost its history. | Half a number is a number. | A file without its line feed counts as missing. | `TableFileTest.HasNoIdentityIfThatFileIsCutShort` |

**Cost.** With the table on a disk, each new connection takes a write of its own.
