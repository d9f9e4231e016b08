# Two running pods showed one address

The tester of claims, containers and pods found it. A node was retired while its agent was away, and its ports went to other pods. It returned to find none free, and left the old address on its pod.

**Cause.** The agent wrote addresses only when a pod had all of its ports. A pod with a bad annotation, with no IP address, or whose containers had ended kept a stale one too.

**Fix.** In every state, a pod and its GameServer show only addresses that are the pod's live claims. If one is not, all go, with the label `flowfabric/ready`.

**Cost.** One more patch when a pod's containers end for good.

**Test.** `test_a_pod_keeps_no_address_whose_claim_has_gone`, on a real API server and kubelet.
