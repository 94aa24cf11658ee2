# For `promtool test rules`. Each test has one series that must raise the alert, and a near miss that must not.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - interval: 1m
    input_series:
      - {series: 'regrow_cluster_up{cluster="t"}', values: 1x10 0x10 stale}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 14m, exp_samples: []}
    alert_rule_test:
      - alertname: RegrowStatusUnknown
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: page, cluster: t}
            exp_annotations: &unknown
              summary: The cluster's status cannot be had, so most other alerts are blind.
              runbook: docs/runbook.md#regrowstatusunknown
      - alertname: RegrowStatusUnknown # the console itself is gone
        eval_time: 30m
        exp_alerts: [{exp_labels: {severity: page}, exp_annotations: *unknown}]

  - interval: 1m
    input_series:
      - {series: 'regrow_lowest_margin{cluster="t"}', values: 1x90}
      - {series: 'regrow_lowest_margin{cluster="fine"}', values: 2x90}
      - {series: 'regrow_writes_refused{cluster="t"}', values: 1x90}
      - {series: 'regrow_writes_refused{cluster="fine"}', values: 0x89 1}
      - {series: 'regrow_site_reachable{cluster="t", site="a"}', values: 0x90}
      - {series: 'regrow_site_reachable{cluster="t", site="b"}', values: 1x90}
      - {series: 'regrow_repair_remaining_seconds{cluster="t"}', values: 100000x90}
      - {series: 'regrow_repair_remaining_seconds{cluster="fine"}', values: 80000x90}
      - {series: 'regrow_site_nodes{cluster="t", site="a", state="up"}', values: 270x90}
      - {series: 'regrow_site_nodes{cluster="t", site="a", state="silent"}', values: 30x90}
      - {series: 'regrow_site_nodes{cluster="t", site="b", state="up"}', values: 297x90}
      - {series: 'regrow_site_nodes{cluster="t", site="b", state="dead"}', values: 3x90}
      - {series: 'regrow_site_nodes{cluster="t", site="a", state="failed"}', values: 0x90}
      - {series: 'regrow_site_nodes{cluster="t", site="b", state="failed"}', values: 1x90}
      - {series: 'regrow_site_used_bytes{cluster="t", site="a"}', values: 82x90}
      - {series: 'regrow_site_used_bytes{cluster="t", site="b"}', values: 79x90}
      - {series: 'regrow_site_capacity_bytes{cluster="t", site="a"}', values: 100x90}
      - {series: 'regrow_site_capacity_bytes{cluster="t", site="b"}', values: 100x90}
    alert_rule_test:
      - alertname: RegrowDataAtRisk
        eval_time: 90m
        exp_alerts:
          - exp_labels: {severity: page, cluster: t}
            exp_annotations:
              summary: The most endangered stripes have a margin of 1.
              runbook: docs/runbook.md#regrowdataatrisk
      - alertname: RegrowWritesRefused
        eval_time: 90m
        exp_alerts:
          - exp_labels: {severity: page, cluster: t}
            exp_annotations:
              summary: New objects cannot be placed, so writes are refused.
              runbook: docs/runbook.md#regrowwritesrefused
      - alertname: RegrowSiteUnreachable
        eval_time: 90m
        exp_alerts:
          - exp_labels: {severity: page, cluster: t, site: a}
            exp_annotations:
              summary: Site a cannot be reached.
              runbook: docs/runbook.md#regrowsiteunreachable
      - alertname: RegrowRepairSlow
        eval_time: 90m
        exp_alerts:
          - exp_labels: {severity: ticket, cluster: t}
            exp_annotations:
              summary: At its present rate, repair needs more than a day.
              runbook: docs/runbook.md#regrowrepairslow
      - alertname: RegrowManyNodesDown
        eval_time: 90m
        exp_alerts:
          - exp_labels: {severity: ticket, cluster: t, site: a}
            exp_annotations:
              summary: 10% of the nodes of site a do not answer.
              runbook: docs/runbook.md#regrowmanynodesdown
      - alertname: RegrowDiskFailed
        eval_time: 90m
        exp_alerts:
          - exp_labels: {severity: ticket, cluster: t, site: b}
            exp_annotations:
              summary: "Site b has disks that give only errors: 1."
              runbook: docs/runbook.md#regrowdiskfailed
      - alertname: RegrowSiteFilling
        eval_time: 90m
        exp_alerts:
          - exp_labels: {severity: ticket, cluster: t, site: a}
            exp_annotations:
              summary: Site a is 82% full. Writes stop while a rack can still be rebuilt.
              runbook: docs/runbook.md#regrowsitefilling

  - interval: 1m
    input_series:
      - {series: 'regrow_damaged_stripes{cluster="stuck"}', values: 9x90}
      - {series: 'regrow_repair_rebuilt_bytes_total{cluster="stuck"}', values: 5x90}
      - {series: 'regrow_site_reachable{cluster="stuck", site="a"}', values: 1x90}
      - {series: 'regrow_damaged_stripes{cluster="healing"}', values: 9x90}
      - {series: 'regrow_repair_rebuilt_bytes_total{cluster="healing"}', values: 0+1000000000x90}
      - {series: 'regrow_site_reachable{cluster="healing", site="a"}', values: 1x90}
      - {series: 'regrow_repair_cross_site_bytes_total{cluster="healing"}', values: 0+1150000000x90}
      - {series: 'regrow_repair_yardstick_bytes_total{cluster="healing", yardstick="planned"}', values: 0+1000000000x90}
      - {series: 'regrow_damaged_stripes{cluster="cut"}', values: 9x90}
      - {series: 'regrow_repair_rebuilt_bytes_total{cluster="cut"}', values: 5x90}
      - {series: 'regrow_site_reachable{cluster="cut", site="a"}', values: 0x90}
      - {series: 'regrow_repair_rebuilt_bytes_total{cluster="dear"}', values: 0+1000000000x90}
      - {series: 'regrow_repair_cross_site_bytes_total{cluster="dear"}', values: 0+1400000000x90}
      - {series: 'regrow_repair_yardstick_bytes_total{cluster="dear", yardstick="planned"}', values: 0+1000000000x90}
    alert_rule_test:
      - alertname: RegrowRepairStalled
        eval_time: 90m
        exp_alerts:
          - exp_labels: {severity: page, cluster: stuck}
            exp_annotations:
              summary: Stripes have lacked fragments for an hour, and nothing was rebuilt.
              runbook: docs/runbook.md#regrowrepairstalled
      - alertname: RegrowRepairOverspends
        eval_time: 90m
        exp_alerts:
          - exp_labels: {severity: ticket, cluster: dear}
            exp_annotations:
              summary: Repair sends far more between sites than its plans call for.
              runbook: docs/runbook.md#regrowrepairoverspends

  - interval: 1m
    input_series:
      - {series: 'up{job="regrow", instance="gone"}', values: 0x90}
      - {series: 'up{job="other", instance="not-ours"}', values: 0x90}
      - {series: 'regrow_process_ready{role="gateway", instance="unwell"}', values: 0x90}
      - {series: 'regrow_process_ready{role="gateway", instance="well"}', values: 1x90}
      - {series: 'regrow_s3_requests_total{cluster="t", site="a", code="200"}', values: 0+90x90}
      - {series: 'regrow_s3_requests_total{cluster="t", site="a", code="503"}', values: 0+10x90}
      - {series: 'regrow_s3_requests_total{cluster="t", site="b", code="404"}', values: 0+50x90}
      - {series: 'regrow_s3_requests_total{cluster="t", site="b", code="501"}', values: 0+50x90}
      - {series: 'regrow_access_log_lost_total{process="losing"}', values: 0+1x90}
      - {series: 'regrow_access_log_lost_total{process="mended"}', values: 7x90}
      - {series: 'regrow_s3_refused_total{cluster="t", site="a"}', values: 0+5x90}
      - {series: 'regrow_s3_refused_total{cluster="t", site="b"}', values: 0+0.5x90}
      - {series: 'regrow_s3_first_byte_seconds_bucket{cluster="t", site="a", op="GetObject", le="0.512"}', values: 0+90x90}
      - {series: 'regrow_s3_first_byte_seconds_bucket{cluster="t", site="a", op="GetObject", le="2.048"}', values: 0+100x90}
      - {series: 'regrow_s3_first_byte_seconds_bucket{cluster="t", site="a", op="GetObject", le="+Inf"}', values: 0+100x90}
      - {series: 'regrow_s3_first_byte_seconds_bucket{cluster="t", site="b", op="PutObject", le="2.048"}', values: 0x90}
      - {series: 'regrow_s3_first_byte_seconds_bucket{cluster="t", site="b", op="PutObject", le="+Inf"}', values: 0+100x90}
      - {series: 'etcd_mvcc_db_total_size_in_bytes{job="regrow", instance="big"}', values: 90x90}
      - {series: 'etcd_server_quota_backend_bytes{job="regrow", instance="big"}', values: 100x90}
      - {series: 'regrow_ledger_used_bytes{process="full"}', values: 85x90}
      - {series: 'regrow_ledger_quota_bytes{process="full"}', values: 100x90}
      - {series: 'regrow_ledger_used_bytes{process="roomy"}', values: 75x90}
      - {series: 'regrow_ledger_quota_bytes{process="roomy"}', values: 100x90}
      - {series: 'etcd_mvcc_db_total_size_in_bytes{job="regrow", instance="small"}', values: 70x90}
      - {series: 'etcd_server_quota_backend_bytes{job="regrow", instance="small"}', values: 100x90}
      - {series: 'regrow_certificate_expiry_timestamp_seconds{cluster="t"}', values: 2000000x90}
      - {series: 'regrow_certificate_expiry_timestamp_seconds{cluster="fine"}', values: 3000000x90}
    alert_rule_test:
      - alertname: RegrowProcessDown
        eval_time: 90m
        exp_alerts:
          - exp_labels: {severity: ticket, job: regrow, instance: gone}
            exp_annotations:
              summary: The process at gone is down, or cannot do its work.
              runbook: docs/runbook.md#regrowprocessdown
          - exp_labels: {severity: ticket, role: gateway, instance: unwell}
            exp_annotations:
              summary: The process at unwell is down, or cannot do its work.
              runbook: docs/runbook.md#regrowprocessdown
      - alertname: RegrowS3Errors
        eval_time: 90m
        exp_alerts:
          - exp_labels: {severity: page, cluster: t, site: a}
            exp_annotations:
              summary: 10% of S3 requests fail at site a.
              runbook: docs/runbook.md#regrows3errors
      - alertname: RegrowOverloaded
        eval_time: 90m
        exp_alerts:
          - exp_labels: {severity: page, cluster: t, site: a}
            exp_annotations:
              summary: Site a is overloaded, and refuses 5% of S3 requests.
              runbook: docs/runbook.md#regrowoverloaded
      - alertname: RegrowAccessLogLosing
        eval_time: 90m
        exp_alerts:
          - exp_labels: {severity: ticket, process: losing}
            exp_annotations:
              summary: The gateway losing cannot write all of its access log.
              runbook: docs/runbook.md#regrowaccessloglosing
      - alertname: RegrowSlowReads
        eval_time: 90m
        exp_alerts:
          - exp_labels: {severity: ticket, cluster: t, site: a}
            exp_annotations:
              summary: One read in a hundred at site a waits over a second for its first byte.
              runbook: docs/runbook.md#regrowslowreads
      - alertname: RegrowMetadataFilling
        eval_time: 90m
        exp_alerts:
          - exp_labels: {severity: ticket, job: regrow, instance: big}
            exp_annotations:
              summary: The etcd member at big has used 90% of its quota.
              runbook: docs/runbook.md#regrowmetadatafilling
      - alertname: RegrowLedgerFilling
        eval_time: 90m
        exp_alerts:
          - exp_labels: {severity: ticket, process: full}
            exp_annotations:
              summary: Ledger full has used 85% of its room.
              runbook: docs/runbook.md#regrowledgerfilling
      - alertname: RegrowCertificateExpiring
        eval_time: 90m
        exp_alerts:
          - exp_labels: {severity: ticket, cluster: t}
            exp_annotations:
              summary: A certificate runs out within 30 days.
              runbook: docs/runbook.md#regrowcertificateexpiring

  - interval: 1m
    input_series:
      - {series: 'regrow_problems{cluster="t", kind="none", severity="error"}', values: 0x20}
      - {series: 'regrow_problems{cluster="t", kind="none", severity="warning"}', values: 0x20}
      - {series: 'regrow_problems{cluster="t", kind="no-quorum", severity="error"}', values: 1x20}
      - {series: 'regrow_problems{cluster="t", kind="quota-low", severity="warning"}', values: 2x20}
      - {series: 'regrow_problems{cluster="t", kind="member-down", severity="warning"}', values: _x15 1x5} # a restart
    alert_rule_test:
      - alertname: RegrowProblem
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page, cluster: t, kind: no-quorum}
            exp_annotations:
              summary: "The cluster is not healthy: no-quorum. `regrow status` says what to run."
              runbook: docs/runbook.md#regrowproblem
      - alertname: RegrowWarning
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: ticket, cluster: t, kind: quota-low}
            exp_annotations:
              summary: "There is still margin, but it is shrinking: quota-low. `regrow status` says what to run."
              runbook: docs/runbook.md#regrowwarning

  - interval: 1m # maintenance explains what it stops, and no more
    input_series:
      - {series: 'regrow_problems{cluster="t", kind="maintenance", severity="warning"}', values: 2x90}
      - {series: 'regrow_site_reachable{cluster="site", site="a"}', values: 0x90}
      - {series: 'regrow_site_maintenance_ratio{cluster="site", site="a"}', values: 1x90}
      - {series: 'regrow_site_reachable{cluster="t", site="a"}', values: 1x90}
      - {series: 'regrow_site_maintenance_ratio{cluster="t", site="a"}', values: 0.1x90}
      - {series: 'regrow_site_nodes{cluster="t", site="a", state="up"}', values: 270x90}
      - {series: 'regrow_site_nodes{cluster="t", site="a", state="silent"}', values: 30x90}
      - {series: 'regrow_site_maintenance_ratio{cluster="t", site="b"}', values: 0.1x90}
      - {series: 'regrow_site_nodes{cluster="t", site="b", state="up"}', values: 240x90}
      - {series: 'regrow_site_nodes{cluster="t", site="b", state="silent"}', values: 60x90}
      - {series: 'regrow_damaged_stripes{cluster="t"}', values: 9x90}
      - {series: 'regrow_repair_rebuilt_bytes_total{cluster="t"}', values: 5x90}
      - {series: 'regrow_repair_remaining_bytes{cluster="t"}', values: 0x90}
    promql_expr_test:
      - expr: 'ALERTS{alertstate="firing", alertname!="RegrowStatusUnknown"}'
        eval_time: 90m
        exp_samples:
          - {labels: 'ALERTS{alertname="RegrowManyNodesDown", alertstate="firing", cluster="t", severity="ticket", site="b"}', value: 1}

  - interval: 1m # a backlog has one alert, which says which it is
    input_series:
      - {series: 'regrow_problems{cluster="t", kind="backlog", severity="warning"}', values: 1x90}
      - {series: 'regrow_backlog_late{cluster="t", backlog="pack"}', values: 1x90}
      - {series: 'regrow_backlog_late{cluster="t", backlog="prune"}', values: 0x90}
    alert_rule_test:
      - {alertname: RegrowWarning, eval_time: 90m}
      - alertname: RegrowBacklogLate
        eval_time: 90m
        exp_alerts:
          - exp_labels: {severity: ticket, cluster: t, backlog: pack}
            exp_annotations:
              summary: The backlog pack has fallen behind, and is not shrinking.
              runbook: docs/runbook.md#regrowbackloglate
