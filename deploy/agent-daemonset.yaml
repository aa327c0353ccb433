# One agent on each Linux machine, for nodes that run outside this Kubernetes; the Helm chart runs both.
# Set the image and the nodes' addresses. docs/guide/agent.md has the other steps.
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: reqpath-agent
spec:
  selector:
    matchLabels: { app: reqpath-agent }
  template:
    metadata:
      labels: { app: reqpath-agent }
    spec:
      # Pods' packets cross the node's network namespace, and their processes give the names.
      hostNetwork: true
      hostPID: true
      dnsPolicy: ClusterFirstWithHostNet
      automountServiceAccountToken: false
      nodeSelector: { kubernetes.io/os: linux }
      tolerations: [{ operator: Exists }]
      containers:
        - name: agent
          image: registry.example.com/reqpath:0.3.1
          command: [reqpath, agent, --to, "https://node-1:7700,https://node-2:7700,https://node-3:7700", --spool, /spool]
          env:
            - name: REQPATH_HOST
              valueFrom: { fieldRef: { fieldPath: spec.nodeName } }
            - name: REQPATH_CREDENTIALS
              value: /credentials/agent.credentials
          securityContext:
            runAsUser: 0
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            # The default profile hides processes that run under another one.
            appArmorProfile: { type: Unconfined }
            capabilities:
              drop: [ALL]
              add:
                - NET_RAW
                - SYS_PTRACE
                - DAC_READ_SEARCH
                - BPF
                - PERFMON
                # For the uprobes that read inside TLS and follow Go and asyncio, at some microseconds a request. It is
                # close to full root, and TLS's plain text then passes through the agent's memory.
                # Delete this line to withhold it; TLS then stays opaque, and those programs are then linked from timing.
                - SYS_ADMIN
          resources:
            requests: { cpu: 100m, memory: 128Mi }
            limits: { memory: 256Mi }
          volumeMounts:
            - { name: spool, mountPath: /spool }
            - { name: credentials, mountPath: /credentials, readOnly: true }
            # For the other pods' CPU quotas and pressure.
            - { name: control-groups, mountPath: /host/cgroup, readOnly: true }
      volumes:
        - name: spool
          hostPath: { path: /var/lib/reqpath-agent, type: DirectoryOrCreate }
        - name: credentials
          secret: { secretName: reqpath-agent, defaultMode: 0400 }
        - name: control-groups
          hostPath: { path: /sys/fs/cgroup, type: Directory }
