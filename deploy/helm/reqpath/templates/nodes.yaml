{{- $name := include "reqpath.name" . }}
{{- $labels := include "reqpath.labels" (list . "node") }}
{{ include "reqpath.account" (list . "node" `[{ apiGroups: [""], resources: [nodes], verbs: [get] }, { apiGroups: [""], resources: [services], verbs: [list, watch] }]`) }}
---
# For people, Grafana and Prometheus. Any node answers for all.
apiVersion: v1
kind: Service
metadata: { name: {{ $name }}, labels: {{ $labels }} }
spec:
  selector: {{ $labels }}
  ports: [{ name: https, port: 7700 }]
---
# Nodes must find each other before any is ready.
apiVersion: v1
kind: Service
metadata: { name: {{ $name }}-nodes }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{ $labels }}
  ports: [{ name: https, port: 7700 }, { name: peers, port: 7750 }]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: {{ $name }} }
spec:
  maxUnavailable: 1
  selector: { matchLabels: {{ $labels }} }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: {{ $name }}, labels: {{ $labels }} }
spec:
  replicas: {{ .Values.nodes.replicas }}
  ordinals: { start: 1 }
  serviceName: {{ $name }}-nodes
  podManagementPolicy: Parallel
  # An upgrade takes one node at a time, and gives it this long to get its work and its copies back.
  minReadySeconds: 10
  selector: { matchLabels: {{ $labels }} }
  template:
    metadata:
      labels: {{ $labels }}
      # A new alias is in new certificates, which only a new pod mounts.
      annotations: { checksum/aliases: {{ toJson .Values.aliases | sha256sum | quote }} }
    spec:
      serviceAccountName: {{ $name }}-node
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson .Values.nodes.nodeSelector }}
      tolerations: {{ toJson .Values.nodes.tolerations }}
      securityContext: {{ include "reqpath.unprivilegedPod" . }}
      topologySpreadConstraints:
        {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
        - { topologyKey: {{ . }}, maxSkew: 1, whenUnsatisfiable: ScheduleAnyway, labelSelector: { matchLabels: {{ $labels }} } }
        {{- end }}
      containers:
        - name: node
          image: {{ include "reqpath.image" . }}
          command: [reqpath, node, --config=/etc/reqpath/node-$(NUMBER).toml, --kubernetes-node=$(MACHINE)]
          env:
            - { name: NUMBER, valueFrom: { fieldRef: { fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']" } } }
            - { name: MACHINE, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }
            - { name: REQPATH_FALLBACK_CREDENTIALS, value: /credentials/node.credentials }
          ports: [{ name: https, containerPort: 7700 }, { name: peers, containerPort: 7750 }]
          readinessProbe: { httpGet: { path: /ready, port: https, scheme: HTTPS }, periodSeconds: 2, timeoutSeconds: 2 }
          # A node that waits for the others is alive, and a restart would not help it.
          livenessProbe: { tcpSocket: { port: https }, failureThreshold: 6 }
          securityContext: {{ include "reqpath.unprivileged" . }}
          resources: {{ toJson .Values.nodes.resources }}
          volumeMounts:
            - { name: files, mountPath: /etc/reqpath, readOnly: true }
            {{- if not .Values.nodes.mountAllKeys }}
            - { name: keys, mountPath: /credentials/node.credentials, subPathExpr: node-$(NUMBER).credentials, readOnly: true }
            {{- end }}
            - { name: data, mountPath: /data }
      volumes:
        {{- if .Values.nodes.mountAllKeys }}
        - { name: files, secret: { secretName: {{ $name }}-node, defaultMode: 0440 } }
        {{- else }}
        - { name: keys, secret: { secretName: {{ $name }}-node, defaultMode: 0440 } }
        # A waiting node follows its configuration, and a mount of one file never changes. So all configurations are mounted.
        # The list has room to spare, so that adding a node seldom restarts the others.
        - name: files
          secret:
            secretName: {{ $name }}-node
            defaultMode: 0440
            optional: true
            items:
              {{- range untilStep 1 (div .Values.nodes.replicas 20 | add1 | mul 20 | int) 1 }}
              - { key: node-{{ . }}.toml, path: node-{{ . }}.toml }
              {{- end }}
              {{- range .Values.nodes.otherFiles }}
              - { key: {{ quote . }}, path: {{ quote . }} }
              {{- end }}
        {{- end }}
  {{- with .Values.nodes.storage }}
  {{- if .persistent }}
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: {{ .size }} } }
        {{- with .className }}
        storageClassName: {{ quote . }}
        {{- end }}
  {{- else }}
        - { name: data, emptyDir: {} }
  {{- end }}
  {{- end }}
