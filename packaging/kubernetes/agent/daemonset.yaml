apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: agent
spec:
  selector:
    matchLabels: {app.kubernetes.io/name: flowfabric}
  # The new pod starts beside the old one, and takes over from it. If it cannot, the old one goes on.
  updateStrategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  template:
    metadata:
      labels: {app.kubernetes.io/name: flowfabric}
    spec:
      hostNetwork: true
      serviceAccountName: agent
      # An agent's eviction would reset all of its host's players.
      priorityClassName: system-node-critical
      tolerations: [{operator: Exists}]
      # A pod that is deleted serves on for this long, unless another takes over.
      terminationGracePeriodSeconds: 120
      containers:
        - name: agent
          image: flowfabric
          args: [agent, --supervise, --kubernetes, --config, /etc/flowfabric/agent.toml]
          env:
            - name: SITE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['flowfabric/site']"}}
            - name: NODE_NAME
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - name: NODE_IP
              valueFrom: {fieldRef: {fieldPath: status.hostIP}}
          startupProbe:
            exec: {command: [flowfabric, ready, --own]}
            initialDelaySeconds: 5  # This paces a rollout. With minReadySeconds, one that surges can stall.
            periodSeconds: 1
            timeoutSeconds: 5
            failureThreshold: 1000000  # It may be serving players while etcd or the forwarders are away.
          # An old pod stays ready through its successor, so that the rollout waits for that one.
          # It also stays ready through its host's faults, or a rollout would delete it at once.
          readinessProbe:
            exec: {command: [flowfabric, ready, --running]}
            timeoutSeconds: 5
          # There are no limits, since the players of an agent that is throttled or killed wait.
          resources:
            requests: {cpu: 500m, memory: 256Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            seccompProfile: {type: RuntimeDefault}
            capabilities:
              drop: [ALL]
              add: [BPF, NET_ADMIN, NET_RAW, PERFMON]
          volumeMounts:
            - {name: files, mountPath: /etc/flowfabric, readOnly: true}
            - {name: state, mountPath: /run/flowfabric}
            - {name: watermark, mountPath: /dev/shm}
            - {name: tun, mountPath: /dev/net/tun}
      volumes:
        - name: files
          secret: {secretName: flowfabric, defaultMode: 0400}
        - name: state
          hostPath: {path: /run/flowfabric, type: DirectoryOrCreate}
        - name: watermark
          hostPath: {path: /dev/shm/flowfabric, type: DirectoryOrCreate}
        - name: tun
          hostPath: {path: /dev/net/tun, type: CharDevice}
