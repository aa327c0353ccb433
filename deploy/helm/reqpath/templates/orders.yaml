{{- $name := include "reqpath.name" . }}
{{- if and .Release.IsInstall .Values.nodes.found }}
# This is no hook, since `--wait` runs those only once the nodes are ready, which they become by this.
apiVersion: batch/v1
kind: Job
metadata: { name: {{ $name }}-found }
spec:
  template:
    spec:
      {{- include "reqpath.orders" (list . (list (list "found" "--wait=30m"))) | indent 6 }}
{{- end }}

{{- $retention := list }}
{{- range $option, $value := dict "all" .Values.retention.all "failed" .Values.retention.failed "disk-budget" .Values.retention.diskBudget }}
{{- if $value }}{{ $retention = append $retention (printf "--%s=%s" $option $value) }}{{ end }}
{{- end }}
{{- $notify := list }}
{{- range .Values.notify.alertmanagers }}{{ $notify = append $notify (printf "--alertmanager=%s" .) }}{{ end }}
{{- range $number, $_ := .Values.notify.webhookSecrets }}{{ $notify = append $notify (printf "--webhook=$(WEBHOOK_%d)" $number) }}{{ end }}
{{- if and $notify .Values.notify.link }}{{ $notify = append $notify (printf "--link=%s" .Values.notify.link) }}{{ end }}
{{- $orders := list }}
{{- if .Values.finishUpgrade }}{{ $orders = append $orders (list "finish-upgrade") }}{{ end }}
{{- if $retention }}{{ $orders = append $orders (prepend $retention "retention") }}{{ end }}
{{- if $notify }}{{ $orders = append $orders (prepend $notify "notify") }}{{ end }}
{{- if $orders }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}-orders
  annotations: { helm.sh/hook: "post-install,post-upgrade", helm.sh/hook-delete-policy: "before-hook-creation,hook-succeeded" }
spec:
  template:
    spec:
      {{- include "reqpath.orders" (list . $orders) | indent 6 }}
{{- end }}
