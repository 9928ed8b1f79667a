# Example alerting rules. Check them with `promtool test rules rules.test.yml`.
# Every node reports the cluster's series, so they are aggregated by job: one job is one cluster.
# Two rules name the job, `convoy`. Repeat them for each further cluster.
groups:
  - name: convoy
    rules:
      - alert: ConvoyAlertsOverdue
        expr: >-
          max by (job) (convoy_cluster_overdue_seconds) > 10
          or max by (job) (max_over_time(convoy_cluster_close_to_alert_seconds[2m])) > 10
        labels: {severity: page}
        annotations:
          summary: Alerts are coming more than 10 s after their slice's close.

      # Dead nodes report none of the other series, and targets that discovery has dropped not even this.
      - alert: ConvoyClusterDown
        expr: max by (job) (up{job="convoy"}) == 0 or absent(up{job="convoy"})
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No node answers, so no position is saved and no alert is published.

      - alert: ConvoyNoCoordinator
        expr: max by (job) (convoy_cluster_reachable) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No node can reach a coordinator, so no alerts are published.

      - alert: ConvoyShardWithoutLeader
        expr: max by (job) (convoy_cluster_logs_without_leader) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: A log has lost its majority, so some vehicles' positions cannot be saved.

      - alert: ConvoyFeedSilent
        expr: sum by (job) (rate(convoy_fixes_total{status="saved"}[1m])) == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: No position is being saved, so silence does not mean that all is well.

      - alert: ConvoyPushingBack
        expr: >-
          sum by (job) (rate(convoy_fixes_total{status="retry"}[1m])) > 0
          or sum by (job) (rate(convoy_http_requests_total{route=~"/v1/(positions|osmand.*|traccar)",code=~"429|503"}[1m])) > 0
        for: 3m
        labels: {severity: page}
        annotations:
          summary: Senders are being told to retry. A position that waits 45 s is late.

      - alert: ConvoyManyLateFixes
        expr: >-
          sum by (job) (rate(convoy_fixes_total{status="late"}[5m]))
          / sum by (job) (rate(convoy_fixes_total[5m])) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: More than 5% of positions arrive after their slice has closed.

      - alert: ConvoyNodeDown
        expr: up{job="convoy"} == 0 or convoy_ready == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down or has not caught up."

      - alert: ConvoyShortOfCopies
        expr: max by (job) (convoy_cluster_logs_short_of_copies) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: Some data is short of a copy, and one more failure would stop its shard.

      - alert: ConvoyFileLost
        expr: max by (job) (convoy_cluster_lost_files) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: A file of history is damaged on every copy. `convoy status` names it.

      - alert: ConvoyDiskFilling
        expr: convoy_disk_left_seconds < 3 * 86400
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has under 3 days of disk. Add space or set a retention period."

      - alert: ConvoyClockOff
        expr: abs(convoy_clock_offset_seconds) > 2
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }}'s clock is more than 2 s from the cluster's."

      - alert: ConvoyWebhookBehind
        expr: max by (job, webhook) (convoy_cluster_webhook_lag_seconds) > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The webhook {{ $labels.webhook }} is over a minute behind. `GET /v1/webhooks` says why."

      - alert: ConvoyWebhookLostAlerts
        expr: max by (job, webhook) (delta(convoy_cluster_webhook_lost_slices[1h])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Retention deleted alerts before the webhook {{ $labels.webhook }} took them."

      - alert: ConvoyCertificateExpiring
        expr: convoy_certificate_left_seconds < 21 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within 21 days."
