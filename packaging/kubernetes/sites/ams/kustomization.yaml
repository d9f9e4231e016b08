# The agents of the nodes that have the label flowfabric/site=ams.
resources: [../../agent]
nameSuffix: -ams
labels:
  - pairs: {flowfabric/site: ams}
    includeSelectors: true
    fields: [{path: spec/template/spec/nodeSelector, create: true}]
