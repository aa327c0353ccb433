#!/usr/bin/env bash
# Runs a command beside a real one-node Kubernetes: etcd, API server, controllers, scheduler, kubelet, kube-proxy, CoreDNS,
# containerd and runc. All of it is in namespaces of its own, whose root is an unprivileged user, so it can change nothing
# of the machine. It has no resource limits and no effective CAP_BPF.
#
# Usage, as root: lab.sh FOLDER COMMAND... The folder holds NAME/ with the files of each image `lab.test/NAME:1`, of which
# `tools` needs /pause. It is the command's working folder. PATH has the programs, and CNI names the folder of CNI plugins.
set -euo pipefail
ROOT_UID=200000

pack() {
  tar -C "$1" -cf layer.tar .
  printf '{"architecture":"amd64","os":"linux","config":{"Entrypoint":["/pause"],"Env":["PATH=/usr/local/bin:/bin"]},
    "rootfs":{"type":"layers","diff_ids":["sha256:%s"]}}' "$(sha256sum layer.tar | cut -c -64)" >config.json
  echo "[{\"Config\":\"config.json\",\"RepoTags\":[\"lab.test/$1:1\",\"lab.test/$1:2\"],\"Layers\":[\"layer.tar\"]}]" >manifest.json
  tar --remove-files -cf "$1.image" manifest.json config.json layer.tar
  rm -r "$1"
}

outside() {
  cp "$0" "$1/lab.sh"
  cd "$1"
  for image in */; do pack "${image%/}"; done
  # The agent knows a pod by `kubepods` in its control group. This one has no controller, and limits nothing.
  group=$(find /sys/fs/cgroup/systemd /sys/fs/cgroup -maxdepth 0 2>/dev/null | head -1 || true)/kubepods-lab-$$
  mkdir "$group"
  printf '#!/bin/sh\necho 0 >%s/cgroup.procs\nexec %s "$@"\n' "$group" "$(command -v runc)" >runc
  chmod +x runc
  mkfifo mapped
  chown -R $ROOT_UID:$ROOT_UID . "$group"
  setpriv --reuid $ROOT_UID --regid $ROOT_UID --clear-groups --pdeathsig KILL unshare --user sh -c \
    'read -r _ <mapped; exec unshare -nmuipf --mount-proc --kill-child bash lab.sh --inside "$@"' sh "${@:2}" &
  lab=$!
  trap 'kill -KILL $lab 2>/dev/null || true; for _ in {1..50}; do find "$group" -depth -type d -exec rmdir {} + 2>/dev/null && break; sleep 0.2; done' EXIT
  exec 3>mapped
  for map in uid_map gid_map; do echo "0 $ROOT_UID 65536" >/proc/$lab/$map; done
  echo >&3
  wait $lab
}

start() {
  "$@" >"$1.log" 2>&1 </dev/null &
  started+=($!)
}

make_machine() {
  hostname node1
  for folder in /run /var/lib /var/log /opt; do
    mkdir -p "fs$folder"
    mount --bind "fs$folder" $folder
  done
  mount --make-rshared /
  echo nameserver 10.78.0.1 >resolv.conf
  printf '127.0.0.1 localhost\n10.78.0.1 node1\n' >hosts
  for file in resolv.conf hosts; do mount --bind $file /etc/$file; done
  ip link set lo up
  ip link add eth0 up type bridge
  ip address add 10.78.0.1/24 dev eth0
  ip route add default dev eth0
  sysctl -qw net.ipv4.ip_forward=1
}

start_control_plane() {
  local token
  token=$(openssl rand -hex 16)
  openssl genrsa -out accounts.key 2048 2>/dev/null
  echo "$token,admin,1,system:masters" >tokens.csv
  echo '{"apiVersion":"audit.k8s.io/v1","kind":"Policy","rules":[{"level":"Metadata","userGroups":["system:serviceaccounts"]}]}' >audit.json
  start etcd --data-dir etcd --unsafe-no-fsync
  start kube-apiserver --etcd-servers http://127.0.0.1:2379 --cert-dir pki --advertise-address 10.78.0.1 \
    --service-cluster-ip-range 10.96.0.0/16 --service-account-key-file accounts.key --service-account-signing-key-file accounts.key \
    --service-account-issuer https://kubernetes.default.svc --token-auth-file tokens.csv --authorization-mode RBAC --allow-privileged \
    --audit-policy-file audit.json --audit-log-path audit.jsonl
  {
    kubectl config set-cluster lab --server https://10.78.0.1:6443 --certificate-authority "$PWD/pki/apiserver.crt"
    kubectl config set-credentials admin --token "$token"
    kubectl config set-context lab --cluster lab --user admin
    kubectl config use-context lab
  } >/dev/null
  until kubectl get --raw /readyz >/dev/null 2>&1; do
    [[ -e /proc/${started[-2]} && -e /proc/${started[-1]} && $SECONDS -lt 120 ]] || { tail ./*.log && exit 1; }
    sleep 0.3
  done
  start kube-controller-manager --kubeconfig kubeconfig --leader-elect=false \
    --service-account-private-key-file accounts.key --root-ca-file pki/apiserver.crt
  start kube-scheduler --kubeconfig kubeconfig --leader-elect=false
  printf '.:53 {\n bind 10.78.0.1\n kubernetes cluster.local {\n kubeconfig %s lab\n }\n}\n' "$KUBECONFIG" >Corefile
  start coredns
}

start_runtime() {
  mkdir cni
  echo '{"cniVersion":"0.4.0","name":"pods","plugins":[{"type":"bridge","bridge":"cni0","isDefaultGateway":true,"hairpinMode":true,
    "ipam":{"type":"host-local","subnet":"10.244.0.0/24"}}]}' >cni/10.conflist
  cat >containerd.toml <<END
version = 2
[plugins."io.containerd.grpc.v1.cri"]
sandbox_image = "lab.test/tools:1"
disable_cgroup = true
disable_apparmor = true
restrict_oom_score_adj = true
containerd.snapshotter = "overlayfs"
containerd.runtimes.runc.runtime_type = "io.containerd.runc.v2"
containerd.runtimes.runc.options.BinaryName = "$PWD/runc"
cni.bin_dir = "$CNI"
cni.conf_dir = "$PWD/cni"
END
  start containerd --config containerd.toml
  for image in *.image; do ctr --connect-timeout 60s --namespace k8s.io images import "$image" >/dev/null && rm "$image"; done
}

start_node() {
  cat >kubelet.yaml <<END
apiVersion: kubelet.config.k8s.io/v1beta1
kind: KubeletConfiguration
featureGates: {KubeletInUserNamespace: true}
cgroupsPerQOS: false
enforceNodeAllocatable: []
failSwapOn: false
resolvConf: ""
clusterDNS: [10.78.0.1]
clusterDomain: cluster.local
volumePluginDir: $PWD/volumes
localStorageCapacityIsolation: false
imageGCHighThresholdPercent: 100
evictionHard: {nodefs.available: "0%"}
END
  start kubelet --kubeconfig kubeconfig --config kubelet.yaml --node-ip 10.78.0.1 --node-labels topology.kubernetes.io/zone=east-a
  start kube-proxy --kubeconfig kubeconfig --proxy-mode nftables --cluster-cidr 10.244.0.0/24 --conntrack-max-per-core 0 \
    --conntrack-tcp-timeout-established 0 --conntrack-tcp-timeout-close-wait 0
  kubectl wait --for create node/node1 --timeout 120s >/dev/null
  kubectl wait --for condition=Ready node/node1 --timeout 120s >/dev/null
}

if [[ $1 == --inside ]]; then
  export HOME=$PWD KUBECONFIG=$PWD/kubeconfig
  make_machine
  start_runtime
  start_control_plane
  start_node
  "${@:2}"
else
  outside "$@"
fi
