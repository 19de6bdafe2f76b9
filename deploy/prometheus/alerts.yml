# docs/alerts.md says what to do about each.
groups:
  - name: backtrail
    rules:
      - alert: BacktrailErrorsRefused
        expr: >-
          sum by (reason) (increase(backtrail_agent_triggers_refused_total{class!="slow", reason!~"not_found|unproven"}[5m])) > 0
          or max by (reason) (backtrail_store_ledger_refused_triggers{class!="slow", reason!~"not_found|unproven"}
          - min_over_time(backtrail_store_ledger_refused_triggers[5m])) > 0
        labels: {severity: page}
        annotations: {summary: "Traces of failed or undecided requests are being refused ({{ $labels.reason }})."}
      - alert: BacktrailSlowRefused
        expr: >-
          sum by (reason) (increase(backtrail_agent_triggers_refused_total{class="slow", reason!~"not_found|unproven"}[5m])) > 0
          or max by (reason) (backtrail_store_ledger_refused_triggers{class="slow", reason!~"not_found|unproven"}
          - min_over_time(backtrail_store_ledger_refused_triggers[5m])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Traces of slow requests, or of a flood of undecided ones, are being refused ({{ $labels.reason }})."}
      - alert: BacktrailNothingStored
        expr: >-
          sum(min_over_time(backtrail_agent_triggers_pending[2m])) > 0
          unless sum(rate(backtrail_coordinator_revisions_total[2m])) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Triggers are pending and no trace is being stored."}
      - alert: BacktrailTierDown
        expr: max by (job) (up{job=~"backtrail-(coordinators|stores)"}) == 0
        for: 3m
        labels: {severity: page}
        annotations: {summary: "No node of {{ $labels.job }} is up, so no trace is being stored."}
      - alert: BacktrailForwardingLoses
        expr: >-
          increase(backtrail_store_forward_rejected_spans_total[1h])
          + increase(backtrail_store_forward_expired_revisions_total[1h])
          + increase(backtrail_store_forward_abandoned_revisions_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} could not forward some spans."}
      - alert: BacktrailForwardingBehind
        expr: backtrail_store_forward_lag_seconds > 900
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has traces that its backend has not taken for 15 minutes."}
      - alert: BacktrailPartialTraces
        expr: >-
          sum(rate(backtrail_coordinator_revisions_total{verdict="partial"}[10m]))
          / sum(rate(backtrail_coordinator_revisions_total[10m])) > 0.2
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value | humanizePercentage }} of stored revisions have gaps."}
      - alert: BacktrailHostsSilent
        expr: max(backtrail_store_fleet_hosts{state="silent"}) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} hosts are silent, so traces are unverified."}
      - alert: BacktrailRosterUnconfirmed
        expr: max(backtrail_store_roster_unconfirmed) == 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The restored roster has not been confirmed, so traces are unverified."}
      - alert: BacktrailShortHistory
        expr: backtrail_agent_history_seconds < 20 and backtrail_agent_evicting == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} holds only {{ $value | humanizeDuration }} of history."}
      - alert: BacktrailRecordsDropped
        expr: rate(backtrail_agent_dropped_records_total[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} keeps dropping records."}
      - alert: BacktrailAgentCutOff
        expr: backtrail_agent_coordinators_connected - backtrail_agent_coordinators_silent < 1
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} reaches no coordinator."}
      - alert: BacktrailRulesRejected
        expr: backtrail_agent_rules_rejected == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has a bad rules file, and keeps its earlier rules."}
      - alert: BacktrailReplicasMissing
        expr: max(backtrail_store_missing_replicas) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $value }} replicas are down or behind."}
      - alert: BacktrailZoneCannotBeLost
        expr: >-
          max by (store_zone) (backtrail_store_zone_can_be_lost) == 0
          and on () count(count by (store_zone) (backtrail_store_zone_can_be_lost)) > 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "The loss of zone {{ $labels.store_zone }} would lose traces, or stop storing them."}
      - alert: BacktrailShardStalled
        expr: min(backtrail_store_leaderless_groups) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} shards cannot store traces."}
      - alert: BacktrailDiskFilling
        expr: backtrail_store_disk_used_bytes / backtrail_store_disk_capacity_bytes > 0.7
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has used {{ $value | humanizePercentage }} of its disk."}
      - alert: BacktrailBucketBehind
        expr: max by (instance) (backtrail_store_bucket_overdue_seconds) > 3600
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is {{ $value | humanizeDuration }} behind with its bucket."}
      - alert: BacktrailDiskDamaged
        expr: >-
          increase(backtrail_store_repairs_total[1h]) + increase(backtrail_store_failed_repairs_total[1h]) > 0
          or increase(backtrail_store_index_rebuilds_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} found damaged data on its disk."}
      - alert: BacktrailStoreDisagrees
        expr: backtrail_store_disagrees == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The {{ $labels.subject }} of {{ $labels.instance }} differs from the other store nodes'."}
      - alert: BacktrailCertificateNotRenewed
        expr: >-
          backtrail_agent_certificate_renewal_failing == 1
          or backtrail_coordinator_certificate_renewal_failing == 1
          or backtrail_store_certificate_renewal_failing == 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} cannot enrol, or cannot renew its certificate."}
      - alert: BacktrailCertificateExpiring
        expr: >-
          (backtrail_agent_certificate_expiry_timestamp_seconds > 0
          or backtrail_coordinator_certificate_expiry_timestamp_seconds > 0
          or backtrail_store_certificate_expiry_timestamp_seconds > 0) < time() + 7 * 86400
        for: 10m
        labels: {severity: page}
        annotations: {summary: "The certificate of {{ $labels.instance }} has under a week left."}
      - alert: BacktrailCertificatesRefused
        expr: >-
          rate(backtrail_agent_certificate_refusals_total[5m]) > 0
          or rate(backtrail_coordinator_certificate_refusals_total[5m]) > 0
          or rate(backtrail_store_certificate_refusals_total[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} keeps turning a node away over a certificate."}
      - alert: BacktrailTlsFolderRejected
        expr: >-
          backtrail_agent_tls_folder_rejected == 1
          or backtrail_coordinator_tls_folder_rejected == 1
          or backtrail_store_tls_folder_rejected == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has a bad TLS folder, and would not start again."}
      - alert: BacktrailNodeDown
        expr: up{job=~"backtrail.*"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      # It is about your services, and not about Backtrail. It waits for a day of history, in which every kind would be new.
      - alert: BacktrailNewKindOfFailure
        expr: >-
          max by (kind, service, operation, error) (backtrail_store_failure_kind_traces) >= 5
          unless on (kind) max_over_time(backtrail_store_failure_kind_traces[1d] offset 15m)
          and on () count(backtrail_store_failure_kind_traces offset 1d) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.service }} {{ $labels.operation }} fails in a new way: {{ $labels.error }}."}
