# A handover that says whether it worked, and outlasts a new counter

All six releases up to 0.5.1 had different handover formats, so no upgrade had ever been a handover. Counters went as an array, and
an ending's cause as a place in that array, so one new counter changed the format. An operator started a handover with a signal,
and had to read the log to learn how it ended.

## What goes by name

| Option | Verdict |
|---|---|
| Name every field, by a macro that takes the member's name | Rejected without a trial. About 110 lists would change, each table entry would carry names in the pause, and renaming a member would silently drop its state. |
| Let a part ignore bytes at its end | Rejected. It cannot tell a new field from a changed one, and a misread field can break a rule of safety. |
| Name the counters, and the parts of a forwarder, an agent and their `Node` | Chosen. |

Each part goes with its name and length. The loader passes over an unknown part, and leaves a missing one as it was made. So a release
can add state as a new part, or give a new name to a shortcut whose fields have changed. A part whose bytes do not fit is still refused. A release
for which a blank part would be unsafe must raise the version, and nothing checks that for it.

The names cost two more copies of the last slice. An ending whose cause the successor does not know is left out of its log.

No second release with this format exists yet. The tests write another release's names by hand.

## Telling the operator

The successor must be the node's child, to have its unit's rights, so the command asks at the admin port and does not start it.

A failure's reason is usually the successor's: a bad file, another format, no etcd. Sending it on the handover's own line was rejected, since
a parcel at that point already means "I have taken over", and the line does not exist yet for the earliest failures. The successor
gets a socket of its own instead. Its end of file also reports a crash, with no timer.

A new process at the admin port is not yet a success: a node that crashed and was restarted keeps its id too. So the process says whether it has taken over.

Under `--supervise` the command refuses. A successor that the agent started would not be the supervisor's child, and would miss a pod's grace period.
