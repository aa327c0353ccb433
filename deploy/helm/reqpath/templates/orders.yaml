{{- $name := include "reqpath.name" . }}
{{- $hasFiles := lookup "v1" "Secret" .Release.Namespace (print $name "-operator") }}
{{- $hasOrder := get (lookup "v1" "Secret" .Release.Namespace (print $name "-founding")) "data" }}
{{- if and .Values.nodes.found (or .Release.IsInstall $hasOrder (not $hasFiles)) }}
{{- $found := list "found" "--wait=30m" }}
{{- if not .Release.IsInstall }}{{ $found = append $found "--only-once" }}{{ end }}
{{- $pod := include "reqpath.orders" (list . (list $found)) }}
apiVersion: v1
kind: ServiceAccount
metadata: { name: {{ $name }}-found }
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: { name: {{ $name }}-found }
rules: [{ apiGroups: [""], resources: [secrets], resourceNames: [{{ $name }}-founding], verbs: [get, patch] }]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: { name: {{ $name }}-found }
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}-found }
subjects: [{ kind: ServiceAccount, name: {{ $name }}-found, namespace: {{ quote .Release.Namespace }} }]
---
# This is no hook, since `--wait` runs those only once the nodes are ready, which they become by this.
# An upgrade has it too, if the installation failed. A Job cannot be changed, so each gets a name of its own.
apiVersion: batch/v1
kind: Job
metadata: { name: {{ $name }}-found-{{ print $pod .Release.Revision | sha256sum | trunc 5 }} }
spec:
  template:
    spec:
      serviceAccountName: {{ $name }}-found
      {{- $pod | indent 6 }}
{{- end }}

{{- $retention := list }}
{{- range $option, $value := dict "all" .Values.retention.all "failed" .Values.retention.failed "disk-budget" .Values.retention.diskBudget }}
{{- if $value }}{{ $retention = append $retention (printf "--%s=%s" $option (toJson $value | trimAll `"`)) }}{{ end }}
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
      automountServiceAccountToken: false
      {{- include "reqpath.orders" (list . $orders) | indent 6 }}
{{- end }}
