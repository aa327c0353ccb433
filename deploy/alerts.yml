# Prometheus alert rules for reqpath. Every node reports the whole cluster's figures, so each rule takes the worst
# over the nodes of one scrape job. Give each cluster its own job.
groups:
  - name: reqpath
    rules:
      # Without a majority the counters have no samples, and `increase` cannot see a step across that. The second part does.
      - alert: ReqpathSpansLost
        expr: >-
          max by (job) (increase(reqpath_spans_dropped_total[5m]) + increase(reqpath_spans_refused_total[5m])) > 0
          or max by (job) (reqpath_spans_dropped_total) > max by (job) (last_over_time(reqpath_spans_dropped_total[1d] offset 5m))
          or max by (job) (reqpath_spans_refused_total) > max by (job) (last_over_time(reqpath_spans_refused_total[1d] offset 5m))
        labels: { severity: warning }
        annotations:
          summary: Spans were dropped or refused in the last 5 minutes. `reqpath status` says where and why.

      # The same, and a reason has no series until its first loss. The third part sees that step.
      - alert: ReqpathCaptureLoss
        expr: >-
          max by (job, reason) (increase(reqpath_unseen_total{reason=~"kernel_dropped_packets|evicted_connections|spool_write_errors"}[5m])) > 0
          or max by (job, reason) (reqpath_unseen_total{reason=~"kernel_dropped_packets|evicted_connections|spool_write_errors"})
            > max by (job, reason) (last_over_time(reqpath_unseen_total[1d] offset 5m))
          or (
            max by (job, reason) (reqpath_unseen_total{reason=~"kernel_dropped_packets|evicted_connections|spool_write_errors"}) > 0
            unless max by (job, reason) (last_over_time(reqpath_unseen_total[1d] offset 5m))
          )
        labels: { severity: warning }
        annotations:
          summary: Agents lost traffic before it became spans ({{ $labels.reason }}).

      - alert: ReqpathLagging
        expr: max by (job) (reqpath_lag_seconds) > 10
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: Linking is more than 10 s behind, so traces are late. Add nodes if it does not catch up.

      - alert: ReqpathWatchBehind
        expr: max by (job) (reqpath_watch_lag_seconds) > 60
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The watch for incidents is over a minute behind, so an outage may be told late. The leader's log says why.

      - alert: ReqpathCopiesMissing
        expr: max by (job) (reqpath_blobs_short_of_copies) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Stored files have been short of copies for 10 minutes. Bring back or replace the missing node.

      - alert: ReqpathDataUnreachable
        expr: max by (job) (reqpath_blobs_unreachable) > 0 or max by (job) (reqpath_hosts_unaccounted) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Stored files are out of reach. Bring back the S3 store, or a missing node with its disk.

      - alert: ReqpathStoreFailing
        expr: max by (job) (reqpath_store_failing) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The disks or the S3 store fail a node's blobs. `reqpath status` on that node says how.

      - alert: ReqpathLowAccuracy
        expr: min by (job, service) (reqpath_instance_expected_accuracy_ratio) < 0.93
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: An instance of {{ $labels.service }} may have under 90% of its links right.

      - alert: ReqpathAgentsSilent
        expr: max by (job) (reqpath_agents{state="silent"}) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Agents are silent, so traces through their hosts are incomplete.

      - alert: ReqpathNodeNotWorking
        expr: max by (job) (reqpath_nodes{state=~"down|benched"}) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: A node is down or kept from work. The others have taken over its hosts.

      # Nodes that are down, or wait for a majority, give no samples. Their job is known by its name or its past.
      # Service discovery also takes dead nodes off the list of targets, so for a day the past alone is enough.
      - alert: ReqpathClusterUnreachable
        expr: >-
          (
            max by (job) (up{job=~".*reqpath.*"})
            or max by (job) (up) and max by (job) (last_over_time(reqpath_cluster_reachable[7d]))
            or max by (job) (last_over_time(reqpath_cluster_reachable[1d]))
          )
          unless max by (job) (reqpath_cluster_reachable) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No node can gather the cluster's status. A majority of the voters may be gone.

      - alert: ReqpathLedgerOff
        expr: max by (job) (reqpath_ledger_adds_up) == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The ledger does not add up, so spans may be lost without being counted.
