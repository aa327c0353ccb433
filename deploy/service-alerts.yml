# Burn-rate alerts on /metrics/services. Copy the file, and set each service's objective in the first group.
# Every node gives the same counters, so `max by` their own labels makes it safe to scrape several.
# Where a target has a label `service`, as with a ServiceMonitor, Prometheus renames ours `exported_service`.
groups:
  - name: reqpath-objectives
    rules:
      # The share of a service's requests that may fail in 30 days: 0.1%, unless a line says otherwise.
      - record: service:error_budget:ratio
        expr: |
          label_replace(vector(0.01), "service", "a-service-with-its-own-objective", "", "")
          or on (service) 0.001 * group by (service) (label_replace(traces_spanmetrics_calls_total{span_kind="SPAN_KIND_SERVER"}, "service", "$1", "exported_service", "(.+)"))

  - name: reqpath-teams
    rules:
      # The labels by which each service's alerts are routed. Add your own here, and to the two alerts' `group_left`.
      - record: service:labels
        expr: |
          topk by (service) (1, group by (service, team) (label_replace(reqpath_service_labels, "service", "$1", "exported_service", "(.+)")))
          or on (service) group by (service) (service:error_budget:ratio)

  - name: reqpath-services
    rules:
      - record: service:errors:ratio_rate5m
        expr: |
          sum by (job, service) (max by (job, service, span_name, status_code) (label_replace(rate(traces_spanmetrics_calls_total{span_kind="SPAN_KIND_SERVER", status_code="STATUS_CODE_ERROR"}[5m]), "service", "$1", "exported_service", "(.+)")))
          / sum by (job, service) (max by (job, service, span_name, status_code) (label_replace(rate(traces_spanmetrics_calls_total{span_kind="SPAN_KIND_SERVER"}[5m]), "service", "$1", "exported_service", "(.+)")))
      - record: service:errors:ratio_rate30m
        expr: |
          sum by (job, service) (max by (job, service, span_name, status_code) (label_replace(rate(traces_spanmetrics_calls_total{span_kind="SPAN_KIND_SERVER", status_code="STATUS_CODE_ERROR"}[30m]), "service", "$1", "exported_service", "(.+)")))
          / sum by (job, service) (max by (job, service, span_name, status_code) (label_replace(rate(traces_spanmetrics_calls_total{span_kind="SPAN_KIND_SERVER"}[30m]), "service", "$1", "exported_service", "(.+)")))
      - record: service:errors:ratio_rate1h
        expr: |
          sum by (job, service) (max by (job, service, span_name, status_code) (label_replace(rate(traces_spanmetrics_calls_total{span_kind="SPAN_KIND_SERVER", status_code="STATUS_CODE_ERROR"}[1h]), "service", "$1", "exported_service", "(.+)")))
          / sum by (job, service) (max by (job, service, span_name, status_code) (label_replace(rate(traces_spanmetrics_calls_total{span_kind="SPAN_KIND_SERVER"}[1h]), "service", "$1", "exported_service", "(.+)")))
      - record: service:errors:ratio_rate6h
        expr: |
          sum by (job, service) (max by (job, service, span_name, status_code) (label_replace(rate(traces_spanmetrics_calls_total{span_kind="SPAN_KIND_SERVER", status_code="STATUS_CODE_ERROR"}[6h]), "service", "$1", "exported_service", "(.+)")))
          / sum by (job, service) (max by (job, service, span_name, status_code) (label_replace(rate(traces_spanmetrics_calls_total{span_kind="SPAN_KIND_SERVER"}[6h]), "service", "$1", "exported_service", "(.+)")))

      # A service that is down has no span, so calls count too if they failed and never reached it.
      - record: service:calls:rate5m
        expr: sum by (job, service) (label_replace(max by (job, client, server) (rate(traces_service_graph_request_total{connection_type=""}[5m])), "service", "$1", "server", "(.+)"))
      - record: service:failed_calls:rate5m
        expr: sum by (job, service) (label_replace(max by (job, client, server) (rate(traces_service_graph_request_failed_total{connection_type=""}[5m])), "service", "$1", "server", "(.+)"))
      - record: service:served:rate5m
        expr: sum by (job, service) (max by (job, service, span_name, status_code) (label_replace(rate(traces_spanmetrics_calls_total{span_kind="SPAN_KIND_SERVER"}[5m]), "service", "$1", "exported_service", "(.+)")))
      - record: service:lost_calls:rate5m
        expr: |
          clamp_min(service:calls:rate5m - service:served:rate5m, 0) < service:failed_calls:rate5m
          or service:failed_calls:rate5m
      - record: service:lost_calls:ratio_rate5m
        expr: service:lost_calls:rate5m / service:calls:rate5m
      - record: service:lost_calls:ratio_rate30m
        expr: sum_over_time(service:lost_calls:rate5m[30m]) / sum_over_time(service:calls:rate5m[30m])
      - record: service:lost_calls:ratio_rate1h
        expr: sum_over_time(service:lost_calls:rate5m[1h]) / sum_over_time(service:calls:rate5m[1h])
      - record: service:lost_calls:ratio_rate6h
        expr: sum_over_time(service:lost_calls:rate5m[6h]) / sum_over_time(service:calls:rate5m[6h])

      - alert: ServiceErrorBudgetBurningFast
        expr: |
          (service:errors:ratio_rate1h > on (service) group_left 14.4 * service:error_budget:ratio
          and service:errors:ratio_rate5m > on (service) group_left 14.4 * service:error_budget:ratio
          or service:lost_calls:ratio_rate1h > on (service) group_left 14.4 * service:error_budget:ratio
          and service:lost_calls:ratio_rate5m > on (service) group_left 14.4 * service:error_budget:ratio)
          * on (service) group_left (team) service:labels
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.service }} has spent over 2% of its error budget in an hour, and goes on"

      - alert: ServiceErrorBudgetBurningSlow
        expr: |
          (service:errors:ratio_rate6h > on (service) group_left 6 * service:error_budget:ratio
          and service:errors:ratio_rate30m > on (service) group_left 6 * service:error_budget:ratio
          or service:lost_calls:ratio_rate6h > on (service) group_left 6 * service:error_budget:ratio
          and service:lost_calls:ratio_rate30m > on (service) group_left 6 * service:error_budget:ratio)
          * on (service) group_left (team) service:labels
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.service }} has spent over 5% of its error budget in six hours, and goes on"

      - alert: ReqpathServiceCountersStalled
        expr: min by (job) (min_over_time(reqpath_commits_uncounted[5m])) > 0 and on (job) sum by (job) (changes(traces_spanmetrics_calls_total[5m])) == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: New traces are not being counted, so the burn-rate alerts are blind
