# Before anything starts, `reqpath init` makes whichever files are missing and keeps them in Secrets.
# Like the nodes' volumes, those outlast the release.
{{- $name := include "reqpath.name" . }}
{{- $hook := `{ helm.sh/hook: "pre-install,pre-upgrade", helm.sh/hook-delete-policy: "before-hook-creation,hook-succeeded" }` }}
{{- $service := printf "%s.%s" $name .Release.Namespace }}
{{- $aliases := concat (list "localhost" $name $service (printf "%s.svc" $service) (printf "%s.svc.%s" $service .Values.clusterDomain)) .Values.aliases }}
apiVersion: v1
kind: ServiceAccount
metadata: { name: {{ $name }}-credentials, annotations: {{ $hook }} }
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: { name: {{ $name }}-credentials, annotations: {{ $hook }} }
rules:
  - apiGroups: [""]
    resources: [secrets]
    resourceNames: [{{ range list "authority" "node" "agent" "reader" "operator" "founding" }}{{ $name }}-{{ . }}, {{ end }}]
    verbs: [get, create, patch]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: { name: {{ $name }}-credentials, annotations: {{ $hook }} }
roleRef: { apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}-credentials }
subjects: [{ kind: ServiceAccount, name: {{ $name }}-credentials, namespace: {{ quote .Release.Namespace }} }]
---
apiVersion: batch/v1
kind: Job
metadata: { name: {{ $name }}-credentials, annotations: {{ $hook }} }
spec:
  template:
    spec:
      restartPolicy: Never
      serviceAccountName: {{ $name }}-credentials
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson .Values.nodes.nodeSelector }}
      tolerations: {{ toJson .Values.nodes.tolerations }}
      securityContext: {{ include "reqpath.unprivilegedPod" . }}
      containers:
        - name: init
          image: {{ include "reqpath.image" . }}
          command:
            - reqpath
            - init
            - {{ include "reqpath.nodes" (list . "%s") | quote }}
            - --alias={{ uniq $aliases | join "," }}
            - --data=/data/reqpath
            - --dir=/files/cluster
            - --kubernetes-secrets={{ $name }}
          # As `--only` it would stop an upgrade back to an earlier image.
          env: [{ name: REQPATH_ONLY_THESE_HOSTS, value: "true" }]
          securityContext: {{ include "reqpath.unprivileged" . }}
          volumeMounts: [{ name: files, mountPath: /files }]
      volumes: [{ name: files, emptyDir: { medium: Memory } }]
