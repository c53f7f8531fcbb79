# Input of `promtool test rules`.
rule_files: [../examples/monitoring/alerts.yml, ../examples/monitoring/client-alerts.yml]
evaluation_interval: 15s
tests:
  - name: one domain, with any number of hosts and series, can neither raise nor hide an alert about the cluster
    interval: 1m
    input_series:
      - {series: 'cordon_excluded_domains{domain="a",instance="a"}', values: 0 1}
      - {series: 'cordon_excluded_domains{domain="b",instance="b"}', values: 0 1}
      - {series: 'cordon_excluded_domains{domain="liar",instance="liar"}', values: 9 0}
      - {series: 'cordon_excluded_domains{domain="liar",instance="liar",copy="1"}', values: 9 0}
      - {series: 'cordon_excluded_domains{domain="liar",instance="liar",copy="2"}', values: 9 0}
      - {series: 'cordon_excluded_domains{domain="liar",instance="liar-2"}', values: 9 0}
      - {series: 'cordon_excluded_domains{domain="liar",instance="liar-3"}', values: 9 0}
    alert_rule_test:
      - {eval_time: 30s, alertname: CordonDomainExcluded, exp_alerts: []}
      - eval_time: 1m
        alertname: CordonDomainExcluded
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: 1 domains are excluded for proven misbehaviour.}
  - name: a stuck growth, which only each domain's validator reports, raises an alert
    interval: 1m
    input_series:
      - {series: 'cordon_degraded_objects{domain="a",instance="a-1"}', values: 0x3}
      - {series: 'cordon_growing_objects{domain="a",instance="a-1"}', values: 1x3}
      - {series: 'cordon_growing_objects{domain="a",instance="a-2"}', values: 0x3}
      - {series: 'cordon_growing_objects{domain="a",instance="a-3"}', values: 0x3}
    alert_rule_test:
      - {eval_time: 1m, alertname: CordonObjectDegraded, exp_alerts: []}
      - eval_time: 3m
        alertname: CordonObjectDegraded
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: 1 objects lack a member.}
  - name: too few complete copies raise an alert after two minutes
    interval: 1m
    input_series:
      - {series: 'cordon_underreplicated_objects{domain="a",instance="a"}', values: 2x3}
    alert_rule_test:
      - {eval_time: 1m, alertname: CordonObjectUnderreplicated, exp_alerts: []}
      - eval_time: 3m
        alertname: CordonObjectUnderreplicated
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: 2 objects have fewer than f + 2 complete copies.}
  - name: a host that is cut off is told apart from a stalled log
    interval: 2m
    input_series:
      - {series: 'cordon_commit_age_seconds{domain="a",instance="a"}', values: 0.02 60}
      - {series: 'cordon_commit_age_seconds{domain="b",instance="b"}', values: 0.02 60}
      - {series: 'cordon_commit_age_seconds{domain="c",instance="c"}', values: 60 60}
      - {series: 'cordon_ready{domain="a",instance="a"}', values: 1 0}
      - {series: 'cordon_ready{domain="c",instance="c"}', values: 0 0}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 90s
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="CordonHostNotReady",alertstate="firing",domain="c",instance="c",severity="warning"}'}
      - expr: ALERTS{alertstate="firing"}
        eval_time: 3m
        exp_samples:
          - {value: 1, labels: 'ALERTS{alertname="CordonLogStalled",alertstate="firing",severity="critical"}'}
  - name: more than f domains without a manager are critical, also if no manager answers
    interval: 1m
    input_series:
      - {series: 'up{job="cordon",domain="a",instance="a"}', values: 0 0 0}
      - {series: 'up{job="cordon",domain="b",instance="b-1"}', values: 0 0 0}
      - {series: 'up{job="cordon",domain="b",instance="b-2"}', values: 1 0 0}
      - {series: 'up{job="cordon",domain="c",instance="c"}', values: 1 1 0}
      - {series: 'up{job="cordon",domain="d",instance="d"}', values: 1 1 0}
    alert_rule_test:
      - {eval_time: 45s, alertname: CordonDomainsDown, exp_alerts: []}
      - eval_time: 90s
        alertname: CordonDomainsDown
        exp_alerts: &domains_down
          - exp_labels: {severity: critical}
            exp_annotations: {summary: No manager answers in a third or more of the domains.}
      - {eval_time: 150s, alertname: CordonDomainsDown, exp_alerts: *domains_down}
  - name: a frozen object is critical
    interval: 1m
    input_series:
      - {series: 'cordon_frozen_objects{domain="a",instance="a"}', values: 0 1 1}
    alert_rule_test:
      - {eval_time: 45s, alertname: CordonObjectFrozen, exp_alerts: []}
      - eval_time: 2m
        alertname: CordonObjectFrozen
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "1 frozen objects refuse requests."}
  - name: an unconfirmed log time is critical
    interval: 1m
    input_series:
      - {series: 'cordon_time_unconfirmed{domain="a",instance="a"}', values: 0 1}
    alert_rule_test:
      - {eval_time: 45s, alertname: CordonTimeUnconfirmed, exp_alerts: []}
      - eval_time: 90s
        alertname: CordonTimeUnconfirmed
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Log time is unconfirmed, so every object refuses requests."}
  - name: a suspect is named by f + 1 domains, and not by one with many series
    interval: 1m
    input_series:
      - {series: 'up{job="cordon",domain="a",instance="a"}', values: 1 1}
      - {series: 'up{job="cordon",domain="b",instance="b"}', values: 1 1}
      - {series: 'up{job="cordon",domain="c",instance="c"}', values: 1 1}
      - {series: 'up{job="cordon",domain="d",instance="d"}', values: 1 1}
      - {series: 'cordon_suspected_domain{domain="d",instance="d",subject="a",cause="flooding",x="1"}', values: 9 9}
      - {series: 'cordon_suspected_domain{domain="d",instance="d",subject="a",cause="flooding",x="2"}', values: 9 9}
      - {series: 'cordon_suspected_domain{domain="a",instance="a",subject="d",cause="flooding"}', values: 1 1}
      - {series: 'cordon_suspected_domain{domain="b",instance="b",subject="d",cause="flooding"}', values: 1 1}
    alert_rule_test:
      - eval_time: 1m
        alertname: CordonDomainSuspected
        exp_alerts:
          - exp_labels: {severity: critical, subject: d, cause: flooding}
            exp_annotations: {summary: Domain d is suspected of flooding.}
  - name: failed and slow requests of a gateway raise alerts, and a caller's own errors do not
    interval: 15s
    input_series:
      - {series: 'cordon_gateway_request_duration_seconds_count{instance="a",path="/v1/requests",status="200"}', values: 0+100x20}
      - {series: 'cordon_gateway_request_duration_seconds_count{instance="a",path="/v1/requests",status="503"}', values: 0+2x20}
      - {series: 'cordon_gateway_request_duration_seconds_count{instance="b",path="/v1/requests",status="400"}', values: 0+100x20}
      - {series: 'cordon_gateway_request_duration_seconds_bucket{instance="a",path="/v1/requests",status="200",le="2.0"}', values: 0+95x20}
      - {series: 'cordon_gateway_request_duration_seconds_bucket{instance="a",path="/v1/requests",status="200",le="5.0"}', values: 0+100x20}
      - {series: 'cordon_gateway_request_duration_seconds_bucket{instance="a",path="/v1/requests",status="200",le="+Inf"}', values: 0+100x20}
    alert_rule_test:
      - eval_time: 4m
        alertname: CordonRequestsFailing
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: Over 1% of the requests to a fail.}
      - eval_time: 4m
        alertname: CordonRequestsSlow
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: Over 1% of the requests to a take over 2 s.}
  - name: an old backup and a failing archive raise alerts
    interval: 1m
    input_series:
      - {series: 'cordon_backup_time_seconds{instance="a"}', values: -90000x200}
      - {series: 'node_systemd_unit_state{instance="a",name="cordon-client@archive.service",state="active"}', values: 1 1 1 0 1 0}
    alert_rule_test:
      - {eval_time: 90m, alertname: CordonBackupOld, exp_alerts: []}
      - eval_time: 130m
        alertname: CordonBackupOld
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: No backup is known that is less than 26 hours old.}
      - {eval_time: 2m, alertname: CordonClientUnitDown, exp_alerts: []}
      - eval_time: 5m
        alertname: CordonClientUnitDown
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, name: cordon-client@archive.service, state: active}
            exp_annotations: {summary: cordon-client@archive.service on a is stopped or keeps failing.}
