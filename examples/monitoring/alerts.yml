# docs/runbook.md has a row for each alert. The rules assume one cluster, in the job "cordon".
#
# Every host reports the cluster's state, and a compromised one can lie. The cluster-wide rules
# therefore take one value for each host, one for each domain, and the median of the domains, which a
# minority of domains can neither raise nor hide. The scrape configuration must set the label "domain".
groups:
  - name: cordon-cluster
    rules:
      - alert: CordonLogStalled
        expr: quantile(0.5, quantile by (domain) (0.5, max by (domain, instance) (cordon_commit_age_seconds))) > 5
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "The log commits nothing, so every object refuses requests."}
      # The other rules need answers, and so see nothing once every manager has halted.
      - alert: CordonDomainsDown
        expr: 3 * count(max by (domain) (up{job="cordon"}) == 0) >= count(max by (domain) (up{job="cordon"}))
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "No manager answers in a third or more of the domains."}
      - alert: CordonTimeUnconfirmed
        expr: quantile(0.5, quantile by (domain) (0.5, max by (domain, instance) (cordon_time_unconfirmed))) > 0
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "Log time is unconfirmed, so every object refuses requests."}
      - alert: CordonObjectFrozen
        expr: quantile(0.5, quantile by (domain) (0.5, max by (domain, instance) (cordon_frozen_objects))) > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} frozen objects refuse requests."}
      - alert: CordonObjectWithoutQuorum
        expr: quantile(0.5, quantile by (domain) (0.5, max by (domain, instance) (cordon_objects_without_quorum))) > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} objects refuse requests."}
      - alert: CordonObjectDegraded
        expr: quantile(0.5, quantile by (domain) (0.5, max by (domain, instance) (cordon_degraded_objects))) > 0 or quantile(0.5, max by (domain) (cordon_growing_objects)) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} objects lack a member."}
      - alert: CordonObjectUnderreplicated
        expr: quantile(0.5, quantile by (domain) (0.5, max by (domain, instance) (cordon_underreplicated_objects))) > 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} objects have fewer than f + 2 complete copies."}
      - alert: CordonDomainExcluded
        expr: quantile(0.5, quantile by (domain) (0.5, max by (domain, instance) (cordon_excluded_domains))) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} domains are excluded for proven misbehaviour."}
      - alert: CordonExclusionAlarm
        expr: quantile(0.5, quantile by (domain) (0.5, max by (domain, instance) (cordon_exclusion_alarm))) > 0
        labels: {severity: critical}
        annotations: {summary: "More domains are proven faulty than the cluster tolerates."}
      - alert: CordonHostsInPurgatory
        expr: quantile(0.5, quantile by (domain) (0.5, max by (domain, instance) (cordon_purgatory_hosts))) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} hosts are in purgatory."}
      # These series exist only while they hold. Each rule needs the word of f + 1 domains.
      - alert: CordonDomainSuspected
        expr: >-
          3 * count by (subject, cause) (max by (domain, subject, cause) (cordon_suspected_domain))
          >= scalar(count(max by (domain) (up{job="cordon"})))
        labels: {severity: critical}
        annotations: {summary: "Domain {{ $labels.subject }} is suspected of {{ $labels.cause }}."}
      - alert: CordonDomainSanctioned
        expr: >-
          3 * count by (subject, sanction) (max by (domain, subject, sanction) (cordon_sanctioned_domain))
          >= scalar(count(max by (domain) (up{job="cordon"})))
        labels: {severity: info}
        annotations: {summary: "Domain {{ $labels.subject }} is under {{ $labels.sanction }}."}
  - name: cordon-host
    rules:
      - alert: CordonManagerDown
        expr: up{job="cordon"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: CordonHostNotReady
        expr: cordon_ready == 0 and on() quantile(0.5, quantile by (domain) (0.5, max by (domain, instance) (cordon_commit_age_seconds))) <= 5
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not serve, although the log runs."}
      - alert: CordonClockOffset
        expr: abs(cordon_clock_offset_seconds) > 5
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The clock of {{ $labels.instance }} differs from log time by {{ $value }} s."}
      - alert: CordonValidatorFlapping
        expr: sum by (domain) (increase(cordon_consensus_takeovers_total[10m])) > 5
        labels: {severity: warning}
        annotations: {summary: "The validator of {{ $labels.domain }} keeps changing."}
      - alert: CordonHostOverloaded
        expr: rate(cordon_event_loop_delay_seconds_total[2m]) > 0.2
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The event loop of {{ $labels.instance }} is late 20% of the time."}
      # At a scrape interval of 1m, only the longer window has two samples.
      - alert: CordonStorageSlow
        expr: >-
          rate(cordon_storage_log_sync_seconds_total[1m]) / rate(cordon_storage_log_syncs_total[1m]) > 0.25
          or rate(cordon_storage_log_sync_seconds_total[2m]) / rate(cordon_storage_log_syncs_total[2m]) > 0.25
          or cordon_storage_log_unsynced_bytes > 16 * 1024 * 1024
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} is slow."}
      - alert: CordonDiskNearlyFull
        expr: cordon_disk_used_percent >= 85
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} is {{ $value }}% full."}
      - alert: CordonHeapNearlyFull
        expr: cordon_heap_used_percent >= 85
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The heap of {{ $labels.instance }} is {{ $value }}% full after collections."}
      - alert: CordonPageErrors
        expr: increase(cordon_page_errors_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} could not read or write some pages."}
      - alert: CordonHistoryConflict
        expr: >-
          cordon_consensus_conflicting_domains > 0 or increase(cordon_consensus_divergent_attestations_total[5m]) > 0
        labels: {severity: warning}
        annotations: {summary: "Another domain reports a history that contradicts that of {{ $labels.instance }}."}
      - alert: CordonInvalidMessages
        expr: >-
          rate(cordon_consensus_invalid_messages_total[5m]) + rate(cordon_evidence_rejected_total[5m]) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Another manager sends {{ $labels.instance }} invalid messages."}
