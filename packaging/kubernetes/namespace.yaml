apiVersion: v1
kind: Namespace
metadata:
  name: flowfabric
  labels:
    # An agent needs its host's network.
    pod-security.kubernetes.io/enforce: privileged
