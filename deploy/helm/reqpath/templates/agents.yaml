{{- if .Values.agents.enabled }}
{{- $name := include "reqpath.name" . }}
{{- $labels := include "reqpath.labels" (list . "agent") }}
{{- $agents := .Values.agents }}
{{- if $agents.kubernetesLabels }}
{{ include "reqpath.account" (list . "agent" `[{ apiGroups: [""], resources: [nodes, pods], verbs: [list, watch] }]`) }}
---
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata: { name: {{ $name }}-rules }
data: { rules.toml: {{ toJson $agents.rules }} }
---
apiVersion: apps/v1
kind: DaemonSet
metadata: { name: {{ $name }}-agent, labels: {{ $labels }} }
spec:
  selector: { matchLabels: {{ $labels }} }
  updateStrategy: { rollingUpdate: { maxUnavailable: 5% } }
  template:
    metadata:
      labels: {{ $labels }}
      annotations: { checksum/rules: {{ sha256sum $agents.rules | quote }} }
    spec:
      # Pods' packets cross the machine's network namespace, and their processes give the names.
      hostNetwork: true
      hostPID: true
      dnsPolicy: ClusterFirstWithHostNet
      {{- if $agents.kubernetesLabels }}
      serviceAccountName: {{ $name }}-agent
      {{- else }}
      automountServiceAccountToken: false
      {{- end }}
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson $agents.nodeSelector }}
      tolerations: {{ toJson $agents.tolerations }}
      containers:
        - name: agent
          image: {{ include "reqpath.image" . }}
          command:
            - reqpath
            - agent
            - --to={{ include "reqpath.nodes" (list . "https://%s:7700") }}
            - --credentials=/credentials/agent.credentials
            - --spool=/spool
            - --rules=/rules/rules.toml
            - --host=$(MACHINE)
            {{- if $agents.kubernetesLabels }}
            - --kubernetes-node=$(MACHINE)
            {{- end }}
            {{- if not $agents.probes }}
            - --no-probes
            {{- end }}
          env: [{ name: MACHINE, valueFrom: { fieldRef: { fieldPath: spec.nodeName } } }]
          securityContext:
            runAsUser: 0
            readOnlyRootFilesystem: true
            # The default profile hides processes that run under another one.
            appArmorProfile: { type: Unconfined }
            {{- if not (and $agents.probes $agents.uprobes) }}
            # Kubernetes may refuse this beside SYS_ADMIN.
            allowPrivilegeEscalation: false
            {{- end }}
            capabilities:
              drop: [ALL]
              add:
                # One to see packets, and two to name processes.
                - NET_RAW
                - SYS_PTRACE
                - DAC_READ_SEARCH
                {{- if $agents.probes }}
                - BPF
                - PERFMON
                {{- if $agents.uprobes }}
                - SYS_ADMIN
                {{- end }}
                {{- end }}
          resources: {{ toJson $agents.resources }}
          volumeMounts:
            - { name: spool, mountPath: /spool }
            - { name: credentials, mountPath: /credentials, readOnly: true }
            - { name: rules, mountPath: /rules, readOnly: true }
            # For the other pods' CPU quotas and pressure.
            - { name: control-groups, mountPath: /host/cgroup, readOnly: true }
      volumes:
        - { name: spool, hostPath: { path: /var/lib/{{ $name }}-agent, type: DirectoryOrCreate } }
        - { name: credentials, secret: { secretName: {{ $name }}-agent, defaultMode: 0400 } }
        - { name: rules, configMap: { name: {{ $name }}-rules } }
        - { name: control-groups, hostPath: { path: /sys/fs/cgroup, type: Directory } }
{{- end }}
