# Copy this folder, put the fabric's key and etcd's certificates into it, edit agent.toml and this file,
# and run `kubectl apply -k FOLDER`. docs/operate/kubernetes.md has the steps.
namespace: flowfabric

images:
  - name: flowfabric
    newName: localhost/flowfabric
    newTag: 0.6.0

resources:
  - namespace.yaml
  - permissions.yaml
  # The sites that have game hosts in this cluster.
  - sites/ams
  - sites/fra
  - sites/lon

# A change of any of these files rolls the agents.
secretGenerator:
  - name: flowfabric
    files: [agent.toml, fabric.key, etcd-ca.pem, node.pem, node-key.pem]
