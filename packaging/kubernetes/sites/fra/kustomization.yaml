# The agents of the nodes that have the label flowfabric/site=fra.
resources: [../../agent]
nameSuffix: -fra
labels:
  - pairs: {flowfabric/site: fra}
    includeSelectors: true
    fields: [{path: spec/template/spec/nodeSelector, create: true}]
