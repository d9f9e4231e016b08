# Prometheus alerts for a flowfabric. Scrape every node's admin port as the job "flowfabric".
# docs/operate/runbook.md says what to do about each.
groups:
  - name: flowfabric
    rules:
      - alert: FlowfabricNoQuorum
        # Not even the forwarder with the best view has enough sites.
        expr: >-
          max(sum by (instance) (flowfabric_site_alive * flowfabric_site_settled)) < max(flowfabric_quorum)
          or max(flowfabric_spare_votes) < 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Too few sites vote, so new connections are refused.

      - alert: FlowfabricNoSpareSite
        expr: >-
          max(sum by (instance) (flowfabric_site_alive * flowfabric_site_settled)) == max(flowfabric_quorum)
          or max(flowfabric_spare_votes) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The loss of one more site would stop new connections.

      - alert: FlowfabricCannotLoseSite
        # If the targets have a label `site`, Prometheus renames the metric's own.
        expr: max by (site) (label_replace(flowfabric_can_lose_site, "site", "$1", "exported_site", "(.+)")) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The fabric cannot lose site {{ $labels.site }}. `flowfabric status` says why.

      - alert: FlowfabricSiteDark
        expr: avg by (peer) (flowfabric_site_dead) > 0.5
        labels: {severity: page}
        annotations:
          summary: Site {{ $labels.peer }} is declared dead.

      - alert: FlowfabricLinkBypassed
        expr: max by (peer) (flowfabric_site_bypassed) == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: Site {{ $labels.peer }} is reached through a third site.

      - alert: FlowfabricPathBroken
        expr: flowfabric_broken_paths > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has no direct path to {{ $value }} nodes; `flowfabric status` names them."

      - alert: FlowfabricNodeDown
        # Discovery drops a dead host once it is retired. Unless it was drained, the alert stays for a day.
        expr: >-
          up{job="flowfabric"} == 0 or (flowfabric_ready == 0 and flowfabric_draining == 0)
          or (last_over_time(up{job="flowfabric"}[1d]) == 0
            unless on (instance) up{job="flowfabric"}
            unless on (instance) last_over_time(flowfabric_draining[1d]) == 1
            unless on (instance) min by (instance) (last_over_time(flowfabric_backend_draining[1d])) == 1)
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is not serving, and nobody drained it."

      - alert: FlowfabricCatchUpStuck
        expr: flowfabric_seats_caught_up < flowfabric_seats
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has seats that do not catch up."

      - alert: FlowfabricTableNearlyFull
        expr: (flowfabric_active_votes or flowfabric_holds) / flowfabric_max_flows > 0.8
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The table of {{ $labels.instance }} is {{ $value | humanizePercentage }} full.

      - alert: FlowfabricRefusingConnections
        expr: >-
          sum by (service, cause) (rate(flowfabric_refused_connections_total{cause!~"no_service|unclaimed"}[2m])) > 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: New connections to {{ $labels.service }} are refused, with the cause {{ $labels.cause }}.

      - alert: FlowfabricResettingConnections
        # Anybody can cause the other resets, or they are a match's ordinary end.
        expr: >-
          sum by (service, cause) (rate(flowfabric_reset_connections_total{cause=~"dead|cut|host_retired|unanswered"}[5m])) > 1
        labels: {severity: ticket}
        annotations:
          summary: Players of {{ $labels.service }} have been reset, with the cause {{ $labels.cause }}.

      - alert: FlowfabricFewFreePorts
        expr: max by (service) (flowfabric_free_ports) <= max by (service) (max_over_time(flowfabric_free_ports[1w])) / 10
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.service }} has only {{ $value }} ports that no host has taken."

      - alert: FlowfabricBackendUnhealthy
        expr: flowfabric_backend_healthy == 0 and flowfabric_backend_draining == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: Backend {{ $labels.backend }} on {{ $labels.instance }} fails its health check.

      - alert: FlowfabricEtcdUnreachable
        expr: count(flowfabric_etcd_reachable == 0) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} nodes cannot follow etcd, so seats and backends cannot change for them."

      - alert: FlowfabricRevisionsRunOut
        expr: max(predict_linear(flowfabric_revision[1d], 30 * 86400)) > 2 ^ 32
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: At this rate, the membership's revision passes its limit within 30 days.

      - alert: FlowfabricReloadRefused
        expr: flowfabric_reload_refused == 1
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} refused its changed file and runs with the old one."

      - alert: FlowfabricServiceDiffers
        expr: flowfabric_service_differs == 1
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} runs with a service that differs from the fabric's record."

      - alert: FlowfabricUnauthenticatedDatagrams
        expr: rate(flowfabric_dropped_datagrams_total{cause=~"unauthenticated|unknown_version"}[2m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} gets datagrams with another key or version."
