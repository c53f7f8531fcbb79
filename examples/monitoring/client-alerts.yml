# The alerts of gateways, backups, the archive and the index. docs/runbook.md has a row for each.
# The job "cordon-client" scrapes node_exporter, with --collector.systemd and
# --collector.textfile.directory=/var/lib/cordon-metrics.
groups:
  - name: cordon-gateway
    rules:
      - alert: CordonGatewayDown
        expr: up{job="cordon-gateway"} == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "The gateway {{ $labels.instance }} does not answer."}
      - alert: CordonRequestsFailing
        expr: >-
          sum by (instance) (rate(cordon_gateway_request_duration_seconds_count{path="/v1/requests",status=~"5.."}[2m]))
          > 0.01 * sum by (instance) (rate(cordon_gateway_request_duration_seconds_count{path="/v1/requests"}[2m]))
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Over 1% of the requests to {{ $labels.instance }} fail."}
      - alert: CordonRequestsSlow
        expr: >-
          histogram_quantile(0.99, sum by (instance, le)
          (rate(cordon_gateway_request_duration_seconds_bucket{path="/v1/requests",status="200"}[2m]))) > 2
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Over 1% of the requests to {{ $labels.instance }} take over 2 s."}
      - alert: CordonReceiptsRevoked
        expr: increase(cordon_gateway_revoked_receipts_total[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has returned results that may be wrong."}
      - alert: CordonGatewayCredentials
        expr: cordon_gateway_credential_errors > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} cannot use some callers' files."}
  - name: cordon-client
    rules:
      - alert: CordonBackupOld
        expr: time() - max(cordon_backup_time_seconds) > 26 * 3600 or absent(cordon_backup_time_seconds)
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "No backup is known that is less than 26 hours old."}
      # A command that keeps failing is active between its restarts.
      - alert: CordonClientUnitDown
        expr: >-
          avg_over_time(node_systemd_unit_state{name=~"cordon-client@(archive|index).service",state="active"}[5m]) < 0.9
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.name }} on {{ $labels.instance }} is stopped or keeps failing."}
