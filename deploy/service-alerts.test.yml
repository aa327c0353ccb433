rule_files: [service-alerts.yml]
tests:
  - name: 5% of one service's requests fail for an hour, and 1% of another's
    interval: 1m
    input_series:
      - { series: 'reqpath_service_labels{job="s", instance="a", service="cart", team="shop", zone="a"}', values: 1x120 }
      - { series: 'reqpath_service_labels{job="s", instance="b", service="cart", team="shop", zone="a"}', values: 1x120 }
      - series: traces_spanmetrics_calls_total{job="s", instance="a", service="cart", span_name="GET /", span_kind="SPAN_KIND_SERVER", status_code="STATUS_CODE_UNSET"}
        values: 0+950x120
      - series: traces_spanmetrics_calls_total{job="s", instance="a", service="cart", span_name="GET /", span_kind="SPAN_KIND_SERVER", status_code="STATUS_CODE_ERROR"}
        values: 0+50x60 3000+0x59
      - series: traces_spanmetrics_calls_total{job="s", instance="b", service="cart", span_name="GET /", span_kind="SPAN_KIND_SERVER", status_code="STATUS_CODE_UNSET"}
        values: 0+950x120
      - series: traces_spanmetrics_calls_total{job="s", instance="b", service="cart", span_name="GET /", span_kind="SPAN_KIND_SERVER", status_code="STATUS_CODE_ERROR"}
        values: 0+50x60 3000+0x59
      - series: traces_spanmetrics_calls_total{job="s", instance="a", service="search", span_name="GET /", span_kind="SPAN_KIND_SERVER", status_code="STATUS_CODE_UNSET"}
        values: 0+990x120
      - series: traces_spanmetrics_calls_total{job="s", instance="a", service="search", span_name="GET /", span_kind="SPAN_KIND_SERVER", status_code="STATUS_CODE_ERROR"}
        values: 0+10x120
    alert_rule_test:
      - eval_time: 30m
        alertname: ServiceErrorBudgetBurningFast
        exp_alerts:
          - exp_labels: { job: s, service: cart, severity: critical, team: shop }
            exp_annotations: { summary: "cart has spent over 2% of its error budget in an hour, and goes on" }
      - { eval_time: 70m, alertname: ServiceErrorBudgetBurningFast, exp_alerts: [] }
      - eval_time: 110m
        alertname: ServiceErrorBudgetBurningSlow
        exp_alerts:
          - exp_labels: { job: s, service: search, severity: warning }
            exp_annotations: { summary: "search has spent over 5% of its error budget in six hours, and goes on" }

  - name: a service dies, so that only its callers have spans
    interval: 1m
    input_series:
      - series: traces_spanmetrics_calls_total{job="s", instance="a", service="cart", span_name="GET /", span_kind="SPAN_KIND_SERVER", status_code="STATUS_CODE_UNSET"}
        values: 0+1000x60 60000+0x20
      - series: traces_service_graph_request_total{job="s", instance="a", client="web", server="cart"}
        values: 0+1000x80
      - series: traces_service_graph_request_failed_total{job="s", instance="a", client="web", server="cart"}
        values: 0+0x59 0+1000x20
    alert_rule_test:
      - { eval_time: 60m, alertname: ServiceErrorBudgetBurningFast, exp_alerts: [] }
      - eval_time: 66m
        alertname: ServiceErrorBudgetBurningFast
        exp_alerts:
          - exp_labels: { job: s, service: cart, severity: critical }
            exp_annotations: { summary: "cart has spent over 2% of its error budget in an hour, and goes on" }

  - name: a caller cancels 3% of its calls, and their callee answers all
    interval: 1m
    input_series:
      - series: traces_spanmetrics_calls_total{job="s", instance="a", service="cart", span_name="GET /", span_kind="SPAN_KIND_SERVER", status_code="STATUS_CODE_UNSET"}
        values: 0+1000x80
      - series: traces_service_graph_request_total{job="s", instance="a", client="web", server="cart"}
        values: 0+1000x80
      - series: traces_service_graph_request_failed_total{job="s", instance="a", client="web", server="cart"}
        values: 0+30x80
    alert_rule_test:
      - { eval_time: 70m, alertname: ServiceErrorBudgetBurningFast, exp_alerts: [] }
      - { eval_time: 70m, alertname: ServiceErrorBudgetBurningSlow, exp_alerts: [] }

  - name: commits wait, and no counter moves
    interval: 1m
    input_series:
      - series: traces_spanmetrics_calls_total{job="s", instance="a", service="cart", span_name="GET /", span_kind="SPAN_KIND_SERVER", status_code="STATUS_CODE_UNSET"}
        values: 0+9x10 90+0x20
      - series: reqpath_commits_uncounted{job="s", instance="a"}
        values: 3+0x10 10+300x20
    alert_rule_test:
      - { eval_time: 10m, alertname: ReqpathServiceCountersStalled, exp_alerts: [] }
      - eval_time: 25m
        alertname: ReqpathServiceCountersStalled
        exp_alerts:
          - exp_labels: { job: s, severity: warning }
            exp_annotations: { summary: "New traces are not being counted, so the burn-rate alerts are blind" }

  - name: the targets have the labels that a ServiceMonitor gives them
    interval: 1m
    input_series:
      - series: traces_spanmetrics_calls_total{job="s", pod="a", service="reqpath", exported_service="cart", span_name="GET /", span_kind="SPAN_KIND_SERVER", status_code="STATUS_CODE_UNSET"}
        values: 0+180x10
      - series: traces_spanmetrics_calls_total{job="s", pod="a", service="reqpath", exported_service="cart", span_name="GET /", span_kind="SPAN_KIND_SERVER", status_code="STATUS_CODE_ERROR"}
        values: 0+60x10
      - series: traces_spanmetrics_calls_total{job="s", pod="b", service="reqpath", exported_service="cart", span_name="GET /", span_kind="SPAN_KIND_SERVER", status_code="STATUS_CODE_UNSET"}
        values: 0+180x10
    promql_expr_test:
      - eval_time: 10m
        expr: service:errors:ratio_rate5m and on (service) service:error_budget:ratio
        exp_samples: [{ labels: 'service:errors:ratio_rate5m{job="s", service="cart"}', value: 0.25 }]
