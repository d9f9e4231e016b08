# The agents of the nodes that have the label flowfabric/site=lon.
resources: [../../agent]
nameSuffix: -lon
labels:
  - pairs: {flowfabric/site: lon}
    includeSelectors: true
    fields: [{path: spec/template/spec/nodeSelector, create: true}]
