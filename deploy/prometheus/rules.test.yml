rule_files:
  - rules.yml

evaluation_interval: 15s

tests:
  - name: one node that is cut off pages nobody
    interval: 15s
    input_series:
      - {series: 'convoy_cluster_reachable{job="convoy",instance="a"}', values: "0x20"}
      - {series: 'convoy_cluster_reachable{job="convoy",instance="b"}', values: "1x8 0x11"}
    alert_rule_test:
      - {eval_time: 2m, alertname: ConvoyNoCoordinator, exp_alerts: []}
      - eval_time: 4m
        alertname: ConvoyNoCoordinator
        exp_alerts:
          - exp_labels: {job: convoy, severity: page}
            exp_annotations:
              summary: No node can reach a coordinator, so no alerts are published.

  - name: a dead cluster pages, also once its targets have gone
    interval: 15s
    input_series:
      - {series: 'up{job="convoy",instance="a"}', values: "0x20 stale"}
      - {series: 'up{job="convoy",instance="b"}', values: "1x8 0x11 stale"}
    alert_rule_test:
      - {eval_time: 2m, alertname: ConvoyClusterDown, exp_alerts: []}
      - eval_time: 3m
        alertname: ConvoyClusterDown
        exp_alerts:
          - exp_labels: {job: convoy, severity: page}
            exp_annotations:
              summary: No node answers, so no position is saved and no alert is published.
      - eval_time: 20m
        alertname: ConvoyClusterDown
        exp_alerts:
          - exp_labels: {job: convoy, severity: page}
            exp_annotations:
              summary: No node answers, so no position is saved and no alert is published.

  - name: a slice that is stuck pages before it is published
    interval: 15s
    input_series:
      - {series: 'convoy_cluster_overdue_seconds{job="convoy",instance="a"}', values: "0x4 15+15x4"}
      - {series: 'convoy_cluster_close_to_alert_seconds{job="convoy",instance="a"}', values: "0.4x9"}
    alert_rule_test:
      - {eval_time: 1m, alertname: ConvoyAlertsOverdue, exp_alerts: []}
      - eval_time: 90s
        alertname: ConvoyAlertsOverdue
        exp_alerts:
          - exp_labels: {job: convoy, severity: page}
            exp_annotations:
              summary: Alerts are coming more than 10 s after their slice's close.

  - name: a feed that stops pages
    interval: 15s
    input_series:
      - series: 'convoy_fixes_total{job="convoy",instance="a",status="saved"}'
        values: "0+1000x8 8000x20"
    alert_rule_test:
      - {eval_time: 2m, alertname: ConvoyFeedSilent, exp_alerts: []}
      - eval_time: 6m
        alertname: ConvoyFeedSilent
        exp_alerts:
          - exp_labels: {job: convoy, severity: page}
            exp_annotations:
              summary: No position is being saved, so silence does not mean that all is well.

  - name: a webhook that falls behind pages
    interval: 15s
    input_series:
      - series: 'convoy_cluster_webhook_lag_seconds{job="convoy",instance="a",webhook="pager"}'
        values: "10x8 25+15x20"
    alert_rule_test:
      - {eval_time: 2m, alertname: ConvoyWebhookBehind, exp_alerts: []}
      - eval_time: 5m
        alertname: ConvoyWebhookBehind
        exp_alerts:
          - exp_labels: {job: convoy, webhook: pager, severity: page}
            exp_annotations:
              summary: The webhook pager is over a minute behind. `GET /v1/webhooks` says why.
