# Installs two versions each of Go, Node and Python, and the relays for them, and sets RELAYS.
# Source it from the repository's root, after .ci/support.sh.
# shellcheck shell=bash disable=SC2154
need go golang-go
need ip iproute2
need javac default-jdk-headless
need nft nftables
need nginx nginx-light
need npm npm
need pg_ctlcluster postgresql
need redis-server redis-server
need sysctl procps
need tcpdump tcpdump
need wrk wrk
[[ -d /usr/share/gocode/src/github.com/lib/pq ]] || need pq golang-github-lib-pq-dev
[[ -d /usr/share/gocode/src/google.golang.org/grpc ]] || need grpc golang-google-grpc-dev

install_relays() (
  packages=(aiohttp==3.14.5 asyncpg==0.32.0 fastapi==0.170.12 flask==3.1.3 grpcio==1.86.1 gunicorn==27.0.1
    httptools==0.9.0 'psycopg[binary,pool]==3.3.11' redis==8.2.1 urllib3==2.8.1 uvicorn==0.59.0 uvloop==0.24.0)
  for package in go-nocgo=1.26 nodejs=24 python=3.13; do conda_with $package; done
  mkdir "$RELAYS" && cd "$RELAYS" || exit
  ln -s "$cache/conda-nodejs=24/bin/node" node
  npm install --silent --prefix . @grpc/grpc-js@1.14.7 express@5.3.0 ioredis@6.2.0 pg@8.23.1
  make_python "$RELAYS/python-old" "${packages[@]}"
  PATH=$cache/conda-python=3.13/bin:$PATH make_python "$RELAYS/python" "${packages[@]}"
)

build_relays() (
  cd "$RELAYS" || exit
  javac -d . "$services/Relay.java"
  export GO111MODULE=off GOPATH=/usr/share/gocode CGO_ENABLED=0
  go build -o world "$services/world.go"
  go build -o relay-old -ldflags '-s -w' "$services/relay.go"
  "$cache/conda-go-nocgo=1.26/bin/go" build -o relay -ldflags '-s -w' -buildmode pie "$services/relay.go"
)

services=$PWD/crates/1-host/probe/checks/services
RELAYS=$cache/relays-$(sha256sum <"$services/../install.sh" | cut -c -16)
once "$RELAYS" install_relays
build_relays
export RELAYS PYTHONPATH=examples/shop:crates/1-host/capture/checks
