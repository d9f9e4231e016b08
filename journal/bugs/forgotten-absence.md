# A second restart forgot the time that an agent had been away

A tester of the core's records found this. An agent was away for 12 s, and restarted again or handed over within 1.5 s. Its quiet UDP flows ended after 293 s of its time, and reached other servers.

**Cause.** The time that was owed to the flows was in memory, and was paid in one lap of the sweep. A restart lost it, a handover lost the rest of the lap, and a growing table moved records past the sweep.

**Fix.** Each hold notes the second up to which its idle time has been counted, in a word that was spare. An agent gives back whatever lies between that and its own start. For its own time without a quorum it keeps
one running sum, and for each record how much of that has been repaid. Nothing depends on a lap any more.

| Option | Finding |
|---|---|
| A running sum in the table's header | The header is full, so this needs a new format. |
| Begin the idle time again at each restart | It needs no state, but restarts every five minutes would keep every flow for ever. |
| The note in each hold, with nothing carried in a handover | Built. A handover then gave each flow up to 2 s, which a test caught. It now carries the last moment at which time stood still. |

**Cost.** Four bytes of memory for each record. A restart may give a flow 2 s too many. The holds of 0.6.0 have no note, so their idle time begins again once, at the upgrade.

**Test.** `IdleFlows.OutlastAnAbsenceThoughTheNextAgentSoonRestartsOrHandsOver`.
