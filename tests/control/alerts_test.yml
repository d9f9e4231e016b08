# `promtool test rules`: three sites lose one site and then another, and a table fills.
rule_files: [../../packaging/alerts.yml]
tests:
  # One forwarder is cut off throughout. Then the only backends that are left are in site b.
  - interval: 1m
    input_series:
      - {series: 'flowfabric_can_lose_site{instance="cut", site="a"}', values: 0x20}
      - {series: 'flowfabric_can_lose_site{instance="cut", site="b"}', values: 0x20}
      - {series: 'flowfabric_can_lose_site{instance="f", site="a"}', values: 1x20}
      - {series: 'flowfabric_can_lose_site{instance="f", site="b"}', values: 1x9 0x10}
    alert_rule_test:
      - {eval_time: 9m, alertname: FlowfabricCannotLoseSite}
      - eval_time: 19m
        alertname: FlowfabricCannotLoseSite
        exp_alerts:
          - exp_labels: {severity: ticket, site: b}
            exp_annotations: {summary: The fabric cannot lose site b. `flowfabric status` says why.}
  # The targets have a label `site` too.
  - interval: 1m
    input_series:
      - {series: 'flowfabric_can_lose_site{instance="f", site="a", exported_site="a"}', values: 1x9}
      - {series: 'flowfabric_can_lose_site{instance="f", site="a", exported_site="b"}', values: 0x9}
    alert_rule_test:
      - eval_time: 9m
        alertname: FlowfabricCannotLoseSite
        exp_alerts:
          - exp_labels: {severity: ticket, site: b}
            exp_annotations: {summary: The fabric cannot lose site b. `flowfabric status` says why.}
  # Discovery drops three hosts. One had died, one had been drained and stopped, and one had just left.
  - interval: 1m
    input_series:
      - {series: 'up{job="flowfabric", instance="dead"}', values: 1 1 0 0 stale}
      - {series: 'up{job="flowfabric", instance="drained"}', values: 1 1 0 0 stale}
      - {series: 'flowfabric_backend_draining{job="flowfabric", instance="drained"}', values: 0 1 stale}
      - {series: 'up{job="flowfabric", instance="left"}', values: 1 1 stale}
    alert_rule_test:
      - eval_time: 60m
        alertname: FlowfabricNodeDown
        exp_alerts:
          - exp_labels: {severity: ticket, job: flowfabric, instance: dead}
            exp_annotations: {summary: "dead is not serving, and nobody drained it."}
  # Strangers knock throughout. Then the ports run out, a host dies, and newcomers find no server.
  - interval: 1m
    input_series:
      - {series: 'flowfabric_refused_connections_total{service="game", cause="unclaimed"}', values: 0+6000x20}
      - {series: 'flowfabric_refused_connections_total{service="game", cause="no_backend"}', values: 0x9 0+600x10}
      - {series: 'flowfabric_reset_connections_total{service="game", cause="released"}', values: 0+6000x20}
      - {series: 'flowfabric_reset_connections_total{service="game", cause="dead"}', values: 0x15 900x5}
      - {series: 'flowfabric_free_ports{service="game"}', values: 1000 500x8 40x10}
    alert_rule_test:
      - {eval_time: 9m, alertname: FlowfabricRefusingConnections}
      - {eval_time: 9m, alertname: FlowfabricResettingConnections}
      - {eval_time: 9m, alertname: FlowfabricFewFreePorts}
      - eval_time: 18m
        alertname: FlowfabricRefusingConnections
        exp_alerts:
          - exp_labels: {severity: page, service: game, cause: no_backend}
            exp_annotations: {summary: "New connections to game are refused, with the cause no_backend."}
      - eval_time: 18m
        alertname: FlowfabricResettingConnections
        exp_alerts:
          - exp_labels: {severity: ticket, service: game, cause: dead}
            exp_annotations: {summary: "Players of game have been reset, with the cause dead."}
      - eval_time: 18m
        alertname: FlowfabricFewFreePorts
        exp_alerts:
          - exp_labels: {severity: ticket, service: game}
            exp_annotations: {summary: game has only 40 ports that no host has taken.}
  # A panel is short of votes, though most sites live.
  - interval: 1m
    input_series:
      - {series: 'flowfabric_spare_votes{instance="f"}', values: 1x9 0x9 -1x9}
    alert_rule_test:
      - {eval_time: 9m, alertname: FlowfabricNoSpareSite}
      - {eval_time: 19m, alertname: FlowfabricNoQuorum}
      - eval_time: 19m
        alertname: FlowfabricNoSpareSite
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: The loss of one more site would stop new connections.}
      - eval_time: 22m
        alertname: FlowfabricNoQuorum
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Too few sites vote, so new connections are refused."}
  - interval: 1m
    input_series:
      - {series: 'flowfabric_quorum{instance="f"}', values: 2x30}
      - {series: 'flowfabric_site_alive{instance="f", peer="a"}', values: 1x30}
      - {series: 'flowfabric_site_alive{instance="f", peer="b"}', values: 1x9 0x20}
      - {series: 'flowfabric_site_alive{instance="f", peer="c"}', values: 1x19 0x10}
      - {series: 'flowfabric_site_settled{instance="f", peer="a"}', values: 1x30}
      - {series: 'flowfabric_site_settled{instance="f", peer="b"}', values: 1x30}
      - {series: 'flowfabric_site_settled{instance="f", peer="c"}', values: 1x30}
      - {series: 'flowfabric_site_dead{instance="f", peer="b"}', values: 0x9 1x20}
      - {series: 'flowfabric_holds{instance="h"}', values: 10x9 90x20}
      - {series: 'flowfabric_max_flows{instance="h"}', values: 100x30}
    alert_rule_test:
      - {eval_time: 9m, alertname: FlowfabricNoSpareSite}
      - {eval_time: 9m, alertname: FlowfabricSiteDark}
      - {eval_time: 9m, alertname: FlowfabricTableNearlyFull}
      - {eval_time: 19m, alertname: FlowfabricNoQuorum}
      - eval_time: 10m
        alertname: FlowfabricSiteDark
        exp_alerts:
          - exp_labels: {severity: page, peer: b}
            exp_annotations: {summary: Site b is declared dead.}
      - eval_time: 12m
        alertname: FlowfabricTableNearlyFull
        exp_alerts:
          - exp_labels: {severity: page, instance: h}
            exp_annotations: {summary: The table of h is 90% full.}
      - eval_time: 19m
        alertname: FlowfabricNoSpareSite
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: The loss of one more site would stop new connections.}
      - eval_time: 22m
        alertname: FlowfabricNoQuorum
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "Too few sites vote, so new connections are refused."}
