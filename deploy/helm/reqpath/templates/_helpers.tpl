{{- define "reqpath.name" -}}
{{ ternary .Release.Name (printf "%s-reqpath" .Release.Name) (contains "reqpath" .Release.Name) }}
{{- end }}

{{/* Takes the context and a component. */}}
{{- define "reqpath.labels" -}}
{ app.kubernetes.io/name: reqpath, app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}, app.kubernetes.io/component: {{ last . }} }
{{- end }}

{{/* Takes the context and a format for each node's DNS name. */}}
{{- define "reqpath.nodes" -}}
{{- $ := first . }}{{ $format := last . }}{{ $name := include "reqpath.name" $ }}{{ $all := list }}
{{- range $number := untilStep 1 (add1 $.Values.nodes.replicas | int) 1 }}
{{- $host := printf "%s-%d.%s-nodes.%s.svc.%s" $name $number $name $.Release.Namespace $.Values.clusterDomain }}
{{- $all = append $all (printf $format $host) }}
{{- end }}
{{- join "," $all }}
{{- end }}

{{- define "reqpath.image" -}}
{{ required "set `image` to one that was built from deploy/Dockerfile" .Values.image | quote }}
{{- end }}

{{- define "reqpath.unprivilegedPod" -}}
{ runAsNonRoot: true, runAsUser: 65532, runAsGroup: 65532, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch, seccompProfile: { type: RuntimeDefault } }
{{- end }}

{{- define "reqpath.unprivileged" -}}
{ readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: { drop: [ALL] } }
{{- end }}

{{/* An account that may read some kinds of object in all namespaces. Takes the context, a component and the rules. */}}
{{- define "reqpath.account" -}}
{{- $ := first . }}{{ $name := printf "%s-%s" (include "reqpath.name" $) (index . 1) }}
apiVersion: v1
kind: ServiceAccount
metadata: { name: {{ $name }} }
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: { name: {{ $.Release.Namespace }}-{{ $name }} }
rules: {{ last . }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: { name: {{ $.Release.Namespace }}-{{ $name }} }
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ $.Release.Namespace }}-{{ $name }} }
subjects: [{ kind: ServiceAccount, name: {{ $name }}, namespace: {{ $.Release.Namespace | quote }} }]
{{- end }}

{{/* The pod of a Job that gives orders in turn. Takes the context and a list of `reqpath cluster` commands. */}}
{{- define "reqpath.orders" -}}
{{- $ := first . }}{{ $orders := last . }}
restartPolicy: OnFailure
imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
nodeSelector: {{ toJson $.Values.nodes.nodeSelector }}
tolerations: {{ toJson $.Values.nodes.tolerations }}
securityContext: {{ include "reqpath.unprivilegedPod" $ }}
volumes: [{ name: credentials, secret: { secretName: {{ include "reqpath.name" $ }}-operator, defaultMode: 0440 } }]
{{- range $index, $order := $orders }}
{{- if eq (add1 $index | int) (len $orders) }}
containers:
{{- else if eq $index 0 }}
initContainers:
{{- end }}
  - name: {{ first $order }}
    image: {{ include "reqpath.image" $ }}
    command: {{ concat (list "reqpath" "cluster") $order | toJson }}
    env:
      - { name: REQPATH_FROM, value: {{ include "reqpath.nodes" (list $ "https://%s:7700") | quote }} }
      - { name: REQPATH_CREDENTIALS, value: /credentials/operator.credentials }
      {{- /* An earlier image would refuse it as an option. */}}
      - { name: REQPATH_FOUNDING_SECRETS, value: {{ include "reqpath.name" $ | quote }} }
      {{- range $number, $secret := ternary $.Values.notify.webhookSecrets list (eq (first $order) "notify") }}
      - { name: WEBHOOK_{{ $number }}, valueFrom: { secretKeyRef: { name: {{ quote $secret }}, key: url } } }
      {{- end }}
    securityContext: {{ include "reqpath.unprivileged" $ }}
    volumeMounts: [{ name: credentials, mountPath: /credentials, readOnly: true }]
{{- end }}
{{- end }}
