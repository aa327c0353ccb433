# Starts MinIO over TLS, and a 3-node cluster whose blobs are in it.
# Needs `minio` on the PATH, or micromamba to install it.
# shellcheck shell=bash disable=SC2034,SC2119,SC2120
# shellcheck source=.ci/support.sh
source .ci/support.sh

port=8400
store_port=8590
urls=http://127.0.0.1:$port,http://127.0.0.1:$((port + 1)),http://127.0.0.1:$((port + 2))

status_holds() {
  "$reqpath" status --from "$urls" --json 2>/dev/null | jq --exit-status "$1" >/dev/null
}

make_store() {
  mkdir -p "$scratch/certs" "$scratch"/store/{traces,backups}
  openssl req -x509 -newkey rsa:2048 -nodes -days 1 -subj /CN=store -addext subjectAltName=IP:127.0.0.1 \
    -addext basicConstraints=critical,CA:FALSE -keyout "$scratch/certs/private.key" -out "$scratch/certs/public.crt" 2>/dev/null
}

# start_store PASSWORD
start_store() {
  MINIO_ROOT_USER=check MINIO_ROOT_PASSWORD=$1 MINIO_UPDATE=off MINIO_BROWSER=off minio server --quiet \
    --address "127.0.0.1:$store_port" --certs-dir "$scratch/certs" "$scratch/store" &
  store=$!
  eventually 30 curl --silent --fail --noproxy '*' --cacert "$scratch/certs/public.crt" \
    "https://127.0.0.1:$store_port/minio/health/cluster"
}

start_cluster() {
  "$reqpath" cluster up --nodes 3 --dir "$scratch/cluster" --port $port "$@" &
  cluster=$!
  eventually 60 status_holds '[.nodes[] | select(.state == "working")] | length == 3'
}

nodes_have_ended() {
  for folder in "$scratch"/cluster/node-?; do
    flock --nonblock "$folder" true || return
  done
}

stop_cluster() {
  kill "$cluster"
  wait "$cluster" || true
  eventually 10 nodes_have_ended
}

# The first start only writes the nodes' files, but has no store yet, and may leave an empty checkpoint on their disks.
disks_hold_no_blob() {
  [[ -z $(find "$scratch/cluster" -path "$scratch/cluster/*/blobs/*" -newer "$scratch/store-since") ]]
}

use_store() {
  [[ -e $scratch/store-since ]] || touch "$scratch/store-since"
  tee -a "$scratch"/cluster/node-*.toml >/dev/null <<END

[blobs.s3]
endpoint = "https://127.0.0.1:$store_port"
bucket = "traces"
access_key_id = "check"
secret_access_key = "check-secret"
ca_file = "$scratch/certs/public.crt"
END
}

need jq jq
need openssl openssl
command -v minio >/dev/null || conda_with minio-server
own_network "$@"
make_store
start_store check-secret
start_cluster
stop_cluster
use_store
start_cluster
