# The next agent claimed again for a pod that had gone

A tester of claims and pods found this. A pod's sandbox went while the API server still listed it, and the next pod got its IP address. After a handover the old GameServer was ready again, and its players reached the new pod.

**Cause.** Which pods had gone, and since when each had its containers, was only in memory.

**Fix.** Both are in `pods.json` in `state_dir`. The claims' file also notes which claims their containers' ends have ended, which covers a crash between the two writes, and a failure of the first file.

**Cost.** One small write for each change of a pod's containers.

**Tests.** `APodsContainer.StaysGoneForTheNextAgent`, and the two after it.
