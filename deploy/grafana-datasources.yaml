# For Grafana's provisioning/datasources folder. Grafana fills in the variables from its environment:
#   REQPATH_URL     a node, or a load balancer in front of them, such as https://reqpath.example.com:7700
#   REQPATH_TOKEN   the token in reader.credentials
#   REQPATH_CA      the text of authority.pem
#   PROMETHEUS_URL  the Prometheus that scrapes /metrics/services
# For a cluster without credentials, leave out basicAuth, tlsAuthWithCACert and secureJsonData.
apiVersion: 1
datasources:
  - name: reqpath
    uid: reqpath
    type: tempo
    access: proxy
    url: $REQPATH_URL/tempo
    basicAuth: true
    basicAuthUser: grafana
    jsonData:
      tlsAuthWithCACert: true
      streamingEnabled: { search: false, metrics: false }
      nodeGraph: { enabled: true }
      serviceMap: { datasourceUid: reqpath-metrics }
      # To link each span to its logs, give the uid of your data source for logs.
      # tracesToLogsV2:
      #   datasourceUid: loki
      #   spanStartTimeShift: -2s
      #   spanEndTimeShift: 2s
      #   tags: [{ key: service.name, value: service_name }, { key: k8s.pod.name, value: pod }]
    secureJsonData:
      basicAuthPassword: $REQPATH_TOKEN
      tlsCACert: $REQPATH_CA

  - name: reqpath metrics
    uid: reqpath-metrics
    type: prometheus
    access: proxy
    url: $PROMETHEUS_URL
    jsonData:
      exemplarTraceIdDestinations: [{ name: trace_id, datasourceUid: reqpath }]
