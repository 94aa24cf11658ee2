# Alerts for a regrow cluster. docs/runbook.md has an entry for each, and alerts_test.yml their tests.
# "page" means that data or service is at stake now. "ticket" can wait for the morning: in a large
# cluster nodes die every day, and healing them is no news.
groups:
  - name: regrow-cluster # from `regrow console --metrics`
    rules:
      - alert: RegrowStatusUnknown
        expr: max by (cluster) (regrow_cluster_up) == 0 or absent(regrow_cluster_up)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The cluster's status cannot be had, so most other alerts are blind.
          runbook: docs/runbook.md#regrowstatusunknown

      # These two carry every problem that `regrow status` lists, such as a metadata group without its quorum
      # (no-quorum), a quota that is running out (quota-low) or an object that cannot be read (unreadable).
      - alert: RegrowProblem
        expr: max by (cluster, kind) (regrow_problems{severity="error",kind!="archive-full"}) > 0 # which RegrowWritesRefused carries
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The cluster is not healthy: {{ $labels.kind }}. `regrow status` says what to run."
          runbook: docs/runbook.md#regrowproblem

      - alert: RegrowWarning
        expr: max by (cluster, kind) (regrow_problems{severity="warning",kind!~"maintenance|backlog"}) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "There is still margin, but it is shrinking: {{ $labels.kind }}. `regrow status` says what to run."
          runbook: docs/runbook.md#regrowwarning

      - alert: RegrowDataAtRisk
        expr: min by (cluster) (regrow_lowest_margin) <= 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The most endangered stripes have a margin of {{ $value }}."
          runbook: docs/runbook.md#regrowdataatrisk

      - alert: RegrowWritesRefused
        expr: max by (cluster) (regrow_writes_refused) == 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: New objects cannot be placed, so writes are refused.
          runbook: docs/runbook.md#regrowwritesrefused

      - alert: RegrowSiteUnreachable
        expr: max by (cluster, site) (regrow_site_reachable) == 0 unless on (cluster, site) regrow_site_maintenance_ratio == 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Site {{ $labels.site }} cannot be reached."
          runbook: docs/runbook.md#regrowsiteunreachable

      - alert: RegrowRepairStalled
        expr: >
          min by (cluster) (min_over_time(regrow_damaged_stripes[1h])) > 0
          and max by (cluster) (increase(regrow_repair_rebuilt_bytes_total[1h])) == 0
          and min by (cluster) (regrow_site_reachable) == 1
          unless (max by (cluster) (max_over_time(regrow_site_maintenance_ratio[1h])) > 0
            and max by (cluster) (regrow_repair_remaining_bytes) == 0)
        for: 15m
        labels: {severity: page}
        annotations:
          summary: Stripes have lacked fragments for an hour, and nothing was rebuilt.
          runbook: docs/runbook.md#regrowrepairstalled

      - alert: RegrowRepairSlow
        expr: max by (cluster) (regrow_repair_remaining_seconds) > 24 * 3600
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: At its present rate, repair needs more than a day.
          runbook: docs/runbook.md#regrowrepairslow

      - alert: RegrowManyNodesDown
        expr: >
          sum by (cluster, site) (regrow_site_nodes{state=~"recovering|hung|failed|silent|dead"})
          / sum by (cluster, site) (regrow_site_nodes)
          > 0.05 + (max by (cluster, site) (regrow_site_maintenance_ratio) or 0 * sum by (cluster, site) (regrow_site_nodes))
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the nodes of site {{ $labels.site }} do not answer."
          runbook: docs/runbook.md#regrowmanynodesdown

      - alert: RegrowDiskFailed
        expr: max by (cluster, site) (regrow_site_nodes{state="failed"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Site {{ $labels.site }} has disks that give only errors: {{ $value }}."
          runbook: docs/runbook.md#regrowdiskfailed

      - alert: RegrowSiteFilling
        expr: max by (cluster, site) (regrow_site_used_bytes / regrow_site_capacity_bytes) > 0.8
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "Site {{ $labels.site }} is {{ $value | humanizePercentage }} full. Writes stop while a rack can still be rebuilt."
          runbook: docs/runbook.md#regrowsitefilling

      - alert: RegrowRepairOverspends
        expr: >
          max by (cluster) (increase(regrow_repair_cross_site_bytes_total[6h]))
          > 1.05 * max by (cluster) (increase(regrow_repair_yardstick_bytes_total{yardstick="planned"}[6h]))
          + 0.2 * max by (cluster) (increase(regrow_repair_rebuilt_bytes_total[6h])) + 1e9
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: Repair sends far more between sites than its plans call for.
          runbook: docs/runbook.md#regrowrepairoverspends

  - name: regrow-processes # from each process's metrics address
    rules:
      - alert: RegrowProcessDown
        expr: up{job="regrow"} == 0 or regrow_process_ready == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The process at {{ $labels.instance }} is down, or cannot do its work."
          runbook: docs/runbook.md#regrowprocessdown

      - alert: RegrowS3Errors
        expr: >
          sum by (cluster, site) (rate(regrow_s3_requests_total{code=~"5..",code!="501"}[5m]))
          / sum by (cluster, site) (rate(regrow_s3_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value | humanizePercentage }} of S3 requests fail at site {{ $labels.site }}."
          runbook: docs/runbook.md#regrows3errors

      - alert: RegrowOverloaded
        expr: >
          sum by (cluster, site) (rate(regrow_s3_refused_total[2m]))
          / sum by (cluster, site) (rate(regrow_s3_requests_total[2m])) > 0.01
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Site {{ $labels.site }} is overloaded, and refuses {{ $value | humanizePercentage }} of S3 requests."
          runbook: docs/runbook.md#regrowoverloaded

      - alert: RegrowAccessLogLosing
        expr: increase(regrow_access_log_lost_total[15m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The gateway {{ $labels.process }} cannot write all of its access log."
          runbook: docs/runbook.md#regrowaccessloglosing

      - alert: RegrowSlowReads
        expr: >
          histogram_quantile(0.99,
            sum by (cluster, site, le) (rate(regrow_s3_first_byte_seconds_bucket{op="GetObject"}[5m]))) > 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "One read in a hundred at site {{ $labels.site }} waits over a second for its first byte."
          runbook: docs/runbook.md#regrowslowreads

      - alert: RegrowMetadataFilling
        expr: etcd_mvcc_db_total_size_in_bytes{job="regrow"} / etcd_server_quota_backend_bytes > 0.8
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The etcd member at {{ $labels.instance }} has used {{ $value | humanizePercentage }} of its quota."
          runbook: docs/runbook.md#regrowmetadatafilling

      - alert: RegrowLedgerFilling
        expr: regrow_ledger_used_bytes / regrow_ledger_quota_bytes > 0.8
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "Ledger {{ $labels.process }} has used {{ $value | humanizePercentage }} of its room."
          runbook: docs/runbook.md#regrowledgerfilling

      - alert: RegrowBacklogLate
        expr: max by (cluster, backlog) (regrow_backlog_late) == 1
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The backlog {{ $labels.backlog }} has fallen behind, and is not shrinking."
          runbook: docs/runbook.md#regrowbackloglate

      - alert: RegrowCertificateExpiring
        expr: min by (cluster) (regrow_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: A certificate runs out within 30 days.
          runbook: docs/runbook.md#regrowcertificateexpiring
