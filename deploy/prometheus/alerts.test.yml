# promtool test rules deploy/prometheus/alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: a young pool, a mistyped trigger, a short restart and one cut-off store node raise nothing
    interval: 1m
    input_series:
      - {series: 'backtrail_agent_triggers_refused_total{class="manual", reason="not_found"}', values: 0+1x30}
      - {series: 'backtrail_agent_triggers_refused_total{class="error", reason="unproven"}', values: 0+1x30}
      - {series: 'backtrail_store_ledger_refused_triggers{class="slow", reason="unproven"}', values: 0+1x30}
      - {series: 'backtrail_agent_triggers_refused_total{class="error", reason="overload"}', values: 7+0x30}
      - {series: 'backtrail_agent_triggers_pending', values: 3+0x30}
      - {series: 'backtrail_coordinator_revisions_total{verdict="complete"}', values: 0+100x30}
      - {series: 'backtrail_coordinator_revisions_total{verdict="partial"}', values: 0+5x30}
      - {series: 'backtrail_agent_history_seconds', values: 4+0x30}
      - {series: 'backtrail_agent_evicting', values: 0+0x30}
      - {series: 'backtrail_store_fleet_hosts{state="silent"}', values: 0+0x25 1+0x4}
      - {series: 'backtrail_agent_coordinators_connected', values: 2+0x30}
      - {series: 'backtrail_agent_coordinators_silent', values: 1+0x30}
      - {series: 'backtrail_store_missing_replicas', values: 0+0x25 13+0x4}
      - {series: 'backtrail_store_zone_can_be_lost{store_zone="the-only-one"}', values: 0+0x30}
      - {series: 'backtrail_store_leaderless_groups{instance="a"}', values: 13+0x30}
      - {series: 'backtrail_store_leaderless_groups{instance="b"}', values: 0+0x30}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 30m, exp_samples: []}

  - name: refusals that no agent counts page, and ones that are withdrawn do not
    interval: 1m
    input_series:
      - {series: 'backtrail_store_ledger_refused_triggers{class="error", reason="origin_lost"}', values: 0+0x8 20+0x2}
      - {series: 'backtrail_store_ledger_refused_triggers{class="error", reason="overload"}', values: 50-1x10}
    promql_expr_test:
      - expr: count by (alertname, reason) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="BacktrailErrorsRefused", reason="origin_lost"}', value: 1}]

  - name: each kind of trouble raises its alert
    interval: 1m
    input_series:
      - {series: 'backtrail_agent_triggers_refused_total{class="error", reason="overload"}', values: 0+1x30}
      - {series: 'backtrail_agent_triggers_refused_total{class="slow", reason="overload"}', values: 0+1x30}
      - {series: 'backtrail_coordinator_revisions_total{verdict="complete"}', values: 0+10x30}
      - {series: 'backtrail_coordinator_revisions_total{verdict="partial"}', values: 0+10x30}
      - {series: 'backtrail_agent_history_seconds', values: 4+0x30}
      - {series: 'backtrail_agent_evicting', values: 1+0x30}
      - {series: 'backtrail_store_fleet_hosts{state="silent"}', values: 1+0x30}
      - {series: 'backtrail_store_roster_unconfirmed', values: 1+0x30}
      - {series: 'backtrail_agent_dropped_records_total', values: 0+1x30}
      - {series: 'backtrail_agent_coordinators_connected', values: 2+0x30}
      - {series: 'backtrail_agent_coordinators_silent', values: 2+0x30}
      - {series: 'backtrail_agent_rules_rejected', values: 1+0x30}
      - {series: 'backtrail_store_missing_replicas', values: 13+0x30}
      - {series: 'backtrail_store_zone_can_be_lost{store_zone="a"}', values: 0+0x30}
      - {series: 'backtrail_store_zone_can_be_lost{store_zone="b"}', values: 1+0x30}
      - {series: 'backtrail_store_leaderless_groups', values: 1+0x30}
      - {series: 'backtrail_store_disk_used_bytes', values: 75+0x30}
      - {series: 'backtrail_store_disk_capacity_bytes', values: 100+0x30}
      - {series: 'backtrail_store_repairs_total', values: 0+0x9 1+0x20}
      - {series: 'backtrail_store_failed_repairs_total', values: 0+0x30}
      - {series: 'backtrail_store_disagrees{subject="clock"}', values: 1+0x30}
      - {series: 'backtrail_store_forward_rejected_spans_total', values: 0+0x30}
      - {series: 'backtrail_store_forward_expired_revisions_total', values: 0+1x30}
      - {series: 'backtrail_store_forward_abandoned_revisions_total', values: 0+0x30}
      - {series: 'backtrail_store_forward_lag_seconds', values: 0+60x30}
      - {series: 'backtrail_store_bucket_overdue_seconds{shard="0"}', values: 3000+60x30}
      - {series: 'up{job="backtrail-stores"}', values: 0+0x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="BacktrailErrorsRefused"}', value: 1}
          - {labels: '{alertname="BacktrailSlowRefused"}', value: 1}
          - {labels: '{alertname="BacktrailForwardingLoses"}', value: 1}
          - {labels: '{alertname="BacktrailForwardingBehind"}', value: 1}
          - {labels: '{alertname="BacktrailPartialTraces"}', value: 1}
          - {labels: '{alertname="BacktrailShortHistory"}', value: 1}
          - {labels: '{alertname="BacktrailHostsSilent"}', value: 1}
          - {labels: '{alertname="BacktrailRosterUnconfirmed"}', value: 1}
          - {labels: '{alertname="BacktrailRecordsDropped"}', value: 1}
          - {labels: '{alertname="BacktrailAgentCutOff"}', value: 1}
          - {labels: '{alertname="BacktrailRulesRejected"}', value: 1}
          - {labels: '{alertname="BacktrailReplicasMissing"}', value: 1}
          - {labels: '{alertname="BacktrailZoneCannotBeLost"}', value: 1}
          - {labels: '{alertname="BacktrailShardStalled"}', value: 1}
          - {labels: '{alertname="BacktrailDiskFilling"}', value: 1}
          - {labels: '{alertname="BacktrailBucketBehind"}', value: 1}
          - {labels: '{alertname="BacktrailDiskDamaged"}', value: 1}
          - {labels: '{alertname="BacktrailStoreDisagrees"}', value: 1}
          - {labels: '{alertname="BacktrailNodeDown"}', value: 1}
          - {labels: '{alertname="BacktrailTierDown"}', value: 1}

  - name: pending triggers page when no coordinator is left to report anything
    interval: 1m
    input_series:
      - {series: 'backtrail_agent_triggers_pending', values: 3+0x10}
    alert_rule_test:
      - alertname: BacktrailNothingStored
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: Triggers are pending and no trace is being stored.}

  - name: a tier that is all down pages though no agent is scraped
    interval: 1m
    input_series:
      - {series: 'up{job="backtrail-coordinators", instance="a"}', values: 0+0x20}
      - {series: 'up{job="backtrail-coordinators", instance="b"}', values: 1+0x5 0+0x14}
      - {series: 'up{job="backtrail-stores", instance="c"}', values: 1+0x10 0+0x9}
    promql_expr_test:
      - {expr: 'count by (job) (ALERTS{alertstate="firing", severity="page"})', eval_time: 5m, exp_samples: []}
      - expr: count by (job) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 20m
        exp_samples:
          - {labels: '{job="backtrail-coordinators"}', value: 1}
          - {labels: '{job="backtrail-stores"}', value: 1}

  - name: only the node whose certificate is nearly over pages, and one without TLS does not
    interval: 1m
    input_series:
      - {series: 'backtrail_agent_certificate_expiry_timestamp_seconds{instance="plain"}', values: 0+0x20}
      - {series: 'backtrail_store_certificate_expiry_timestamp_seconds{instance="fresh"}', values: 7776000+0x20}
      - {series: 'backtrail_coordinator_certificate_expiry_timestamp_seconds{instance="old"}', values: 86400+0x20}
      - {series: 'backtrail_coordinator_certificate_renewal_failing{instance="old"}', values: 1+0x20}
      - {series: 'backtrail_coordinator_certificate_refusals_total{instance="old"}', values: 0+1x20}
      - {series: 'backtrail_coordinator_tls_folder_rejected{instance="old"}', values: 1+0x20}
    promql_expr_test:
      - expr: count by (instance, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{instance="old", severity="page"}', value: 1}
          - {labels: '{instance="old", severity="ticket"}', value: 3}

  - name: only a kind of failure that the last day lacked is new
    interval: 5m
    input_series:
      - {series: 'backtrail_store_failure_kind_traces{kind="others"}', values: 0+0x300}
      - {series: 'backtrail_store_failure_kind_traces{kind="usual", instance="a"}', values: 9+0x200}
      - {series: 'backtrail_store_failure_kind_traces{kind="usual", instance="b"}', values: _x299 9 9}
      - {series: 'backtrail_store_failure_kind_traces{kind="new", instance="b"}', values: _x299 9 9}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 5m, exp_samples: []}
      - expr: count by (alertname, kind) (ALERTS{alertstate="firing"})
        eval_time: 25h
        exp_samples: [{labels: '{alertname="BacktrailNewKindOfFailure", kind="new"}', value: 1}]
