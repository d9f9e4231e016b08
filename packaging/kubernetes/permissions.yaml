apiVersion: v1
kind: ServiceAccount
metadata:
  name: agent
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata:
  name: flowfabric-agent
rules:
  - {apiGroups: [""], resources: [nodes, pods], verbs: [list, watch]}
  - {apiGroups: [""], resources: [pods/status], verbs: [patch]}
  - {apiGroups: [""], resources: [events], verbs: [create]}
  - {apiGroups: [agones.dev], resources: [gameservers], verbs: [patch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata:
  name: flowfabric-agent
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: flowfabric-agent}
subjects: [{kind: ServiceAccount, name: agent, namespace: flowfabric}]
---
# A role cannot say which fields may be patched, or on which node.
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata:
  name: flowfabric-agent
spec:
  matchConstraints:
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], operations: [UPDATE], resources: [pods/status]}
      - {apiGroups: [agones.dev], apiVersions: [v1], operations: [UPDATE], resources: [gameservers]}
  matchConditions:
    - name: by-an-agent
      expression: request.userInfo.username == "system:serviceaccount:flowfabric:agent"
  variables:
    - {name: new, expression: "object.metadata.?annotations.orValue({})"}
    - {name: old, expression: "oldObject.metadata.?annotations.orValue({})"}
    - {name: newLabels, expression: "object.metadata.?labels.orValue({})"}
    - {name: oldLabels, expression: "oldObject.metadata.?labels.orValue({})"}
    - {name: node, expression: "request.userInfo.extra['authentication.kubernetes.io/node-name'][0]"}
  validations:
    - message: an agent writes only about its own node's game servers
      # Agones may not have noted a new GameServer's node yet.
      expression: >-
        request.kind.kind == "Pod" ? oldObject.spec.?nodeName.orValue("") == variables.node :
        oldObject.?status.?nodeName.orValue("") in [variables.node, ""]
    - message: an agent changes only the annotation flowfabric/address, and a GameServer's label flowfabric/ready
      expression: >-
        object.spec == oldObject.spec && object.?status == oldObject.?status &&
        [variables.newLabels, variables.oldLabels].all(side, side.all(key,
          (key == "flowfabric/ready" && request.kind.kind == "GameServer") ||
          variables.newLabels[?key] == variables.oldLabels[?key])) &&
        object.metadata.?finalizers == oldObject.metadata.?finalizers &&
        object.metadata.?ownerReferences == oldObject.metadata.?ownerReferences &&
        [variables.new, variables.old].all(side, side.all(key,
          key.startsWith("flowfabric/address") || variables.new[?key] == variables.old[?key]))
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata:
  name: flowfabric-agent
spec:
  policyName: flowfabric-agent
  validationActions: [Deny]
