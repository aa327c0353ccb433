# For `promtool test rules`. The job `ill` has every fault, and the job `well` only passing or old ones.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'reqpath_spans_dropped_total{job="ill",instance="a"}', values: 0+5x15 }
      - { series: 'reqpath_spans_refused_total{job="ill",instance="a"}', values: 0x15 }
      - { series: 'reqpath_unseen_total{job="ill",reason="kernel_dropped_packets"}', values: 0+5x15 }
      - { series: 'reqpath_watch_lag_seconds{job="ill"}', values: 0+60x15 }
      - { series: 'reqpath_lag_seconds{job="ill",instance="a"}', values: 30x15 }
      - { series: 'reqpath_lag_seconds{job="ill",instance="b"}', values: 31x15 }
      - { series: 'reqpath_blobs_short_of_copies{job="ill"}', values: 4x15 }
      - { series: 'reqpath_blobs_unreachable{job="ill"}', values: 1x15 }
      - { series: 'reqpath_store_failing{job="ill"}', values: 1x15 }
      - { series: 'reqpath_hosts_unaccounted{job="unread"}', values: 2x15 }
      - { series: 'reqpath_instance_expected_accuracy_ratio{job="ill",service="cart"}', values: 0.925x15 }
      - { series: 'reqpath_agents{job="ill",state="silent"}', values: 2x15 }
      - { series: 'reqpath_nodes{job="ill",state="down"}', values: 1x15 }
      - { series: 'reqpath_cluster_reachable{job="ill"}', values: 0x15 }
      - { series: 'reqpath_ledger_adds_up{job="ill"}', values: 0x15 }

      - { series: 'reqpath_spans_dropped_total{job="well"}', values: 900x15 }
      - { series: 'reqpath_spans_refused_total{job="well"}', values: 7x15 }
      - { series: 'reqpath_unseen_total{job="well",reason="unparsed_bytes"}', values: 0+5x15 }
      - { series: 'reqpath_unseen_total{job="well",reason="kernel_dropped_packets"}', values: 40x3 stale _x8 40x2 }
      - { series: 'reqpath_watch_lag_seconds{job="well"}', values: 30x14 600 }
      - { series: 'reqpath_lag_seconds{job="well"}', values: 0x14 30 }
      - { series: 'reqpath_blobs_short_of_copies{job="well"}', values: 0x10 9x4 }
      - { series: 'reqpath_store_failing{job="well"}', values: 0x14 1 }
      - { series: 'reqpath_nodes{job="well",state="draining"}', values: 1x15 }
      - { series: 'reqpath_cluster_reachable{job="well",instance="a"}', values: 1x15 }
      - { series: 'reqpath_cluster_reachable{job="well",instance="b"}', values: 0x15 }
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{job="ill",alertname="ReqpathSpansLost"}', value: 1 }
          - { labels: '{job="ill",alertname="ReqpathCaptureLoss"}', value: 1 }
          - { labels: '{job="ill",alertname="ReqpathLagging"}', value: 1 }
          - { labels: '{job="ill",alertname="ReqpathWatchBehind"}', value: 1 }
          - { labels: '{job="ill",alertname="ReqpathCopiesMissing"}', value: 1 }
          - { labels: '{job="ill",alertname="ReqpathDataUnreachable"}', value: 1 }
          - { labels: '{job="unread",alertname="ReqpathDataUnreachable"}', value: 1 }
          - { labels: '{job="ill",alertname="ReqpathStoreFailing"}', value: 1 }
          - { labels: '{job="ill",alertname="ReqpathLowAccuracy"}', value: 1 }
          - { labels: '{job="ill",alertname="ReqpathAgentsSilent"}', value: 1 }
          - { labels: '{job="ill",alertname="ReqpathNodeNotWorking"}', value: 1 }
          - { labels: '{job="ill",alertname="ReqpathClusterUnreachable"}', value: 1 }
          - { labels: '{job="ill",alertname="ReqpathLedgerOff"}', value: 1 }

  # A reason's first loss is also the first sample of its series.
  - interval: 1m
    input_series:
      - { series: 'reqpath_unseen_total{job="ill",reason="kernel_dropped_packets"}', values: _x10 900x20 }
      - { series: 'reqpath_unseen_total{job="ill",reason="evicted_connections"}', values: _x10 3x20 }
      - { series: 'reqpath_unseen_total{job="ill",reason="spool_write_errors"}', values: _x10 1x20 }
    promql_expr_test:
      - { expr: count(ALERTS), eval_time: 12m, exp_samples: [{ labels: "{}", value: 3 }] }
      - { expr: count(ALERTS), eval_time: 20m, exp_samples: [] }

  # No node gives a sample: in a job that once did, in one that never has, and in one whose targets have gone.
  # Other programs' jobs are not ours.
  - interval: 1m
    input_series:
      - { series: 'reqpath_cluster_reachable{job="tracing"}', values: 1x5 stale }
      - { series: 'up{job="tracing"}', values: 1x5 0x30 }
      - { series: 'up{job="reqpath"}', values: 0x35 }
      - { series: 'up{job="mail"}', values: 0x35 }
      - { series: 'reqpath_cluster_reachable{job="discovered"}', values: 1x5 stale }
      - { series: 'up{job="discovered"}', values: 1x5 stale }
    promql_expr_test:
      - expr: count by (job, alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - { labels: '{job="tracing",alertname="ReqpathClusterUnreachable"}', value: 1 }
          - { labels: '{job="reqpath",alertname="ReqpathClusterUnreachable"}', value: 1 }
          - { labels: '{job="discovered",alertname="ReqpathClusterUnreachable"}', value: 1 }

  # Losses during an outage of 20 minutes, in which the counters had no samples.
  - interval: 1m
    input_series:
      - { series: 'reqpath_spans_dropped_total{job="dropped"}', values: 0x4 stale _x19 900x20 }
      - { series: 'reqpath_spans_refused_total{job="refused"}', values: 7x4 stale _x19 8x20 }
      - { series: 'reqpath_spans_dropped_total{job="well"}', values: 7x4 stale _x19 7x20 }
      - { series: 'reqpath_unseen_total{job="ill",reason="evicted_connections"}', values: 3x4 stale _x19 9x20 }
    promql_expr_test:
      - { expr: count(ALERTS), eval_time: 27m, exp_samples: [{ labels: "{}", value: 3 }] }
      - { expr: count(ALERTS), eval_time: 35m, exp_samples: [] }
