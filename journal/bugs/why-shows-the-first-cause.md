# `why` showed only a client's first cause

**Found by** a model-labelled review of 0.6.0. The log of endings took anything that it told one tuple within 5 s for a repeat. A UDP client that retried
from its port was therefore known by its first refusal for as long as it tried. A node's limit of 100 rows was silent, and a full disk left half a line in the flow log.

| Option | Outcome |
|---|---|
| A new entry at each change of cause | Not built. Two causes that alternate would fill the log with one client. |
| A set of causes in each entry | Not built. It changes the handover, and a later cause would have no time of its own. |
| One entry for each cause | Chosen. A second map finds a tuple's other causes, and is empty while nobody has two. |

What is sent still depends only on whether the client is new. The digest of seeds 510000001 to 510000150 is the same before and after, and their refusals
count 123 more than 5,879. A reset's later cause is logged and not counted, since a connection ends once.

A line that was cut short is overwritten with spaces. Truncating the file could take a line of another node, and makes a program that follows the file read it all again.
A file system that copies on write may refuse the spaces too while it is full; that was not tried.

Tests: `NotifierTest`, `AdminTest.AnAnswerSaysWhetherItLeftEndingsOut`, `FlowLog`, `control.top`.
