#!/usr/bin/env bash
# The probes on every framework, version and load, each through a live cluster, and on the cases that no rule follows in full.
# Run it from the repository's root. It needs what `.ci/checks/probes` needs, and takes about 10 minutes on 6 cores.
source .ci/support.sh
checks=crates/1-host/probe/checks
# shellcheck source=crates/1-host/probe/checks/install.sh
source $checks/install.sh
for package in golang-github-{gin-gonic-gin,valyala-fasthttp}-dev golang-golang-x-sync-dev \
  lib{jetty9,httpclient,netty}-java; do
  dpkg -s "$package" &>/dev/null || need "$package" "$package"
done

install_others() (
  # Sanic needs older libraries than the other checks have.
  unset PIP_CONSTRAINT
  packages=(aiohttp==3.14.5 django==5.2.20 hypercorn==0.18.0 quart==0.22.0 requests==2.34.2 sanic==25.12.1
    tornado==6.6.3 waitress==3.1.1)
  mkdir "$others" && cd "$others" || exit
  npm install --silent --prefix . axios@1.23.0 fastify@5.12.10 koa@3.3.1 undici@7.30.5
  make_python "$others/python-old" "${packages[@]}"
  PATH=$cache/conda-python=3.13/bin:$PATH make_python "$others/python" "${packages[@]}"
)

others=$RELAYS/others
once "$others" install_others
jars=(/usr/share/java/{jetty9-{server,util,http,io},servlet-api,httpclient,httpcore,commons-{logging,codec}}.jar)
jars+=(/usr/share/java/netty-{buffer,codec,codec-http,common,handler,resolver,transport}.jar)
CLASSPATH=$others:$(IFS=: && echo "${jars[*]}")
# shellcheck disable=SC2031
export CLASSPATH GO111MODULE=off GOPATH=/usr/share/gocode CGO_ENABLED=0
javac -d "$others" "$services/others/Others.java"
go build -o "$others/relay-old" -ldflags '-s -w' "$services/others/relay.go"
"$cache/conda-go-nocgo=1.26/bin/go" build -o "$others/relay" -ldflags '-s -w' "$services/others/relay.go"
cargo build --quiet --locked --workspace --example tokio_relay
cp target/debug/examples/tokio_relay "$others"

for load in paced saturated; do
  for runtime in {node,go,aiohttp,fastapi,fastify,koa,gin,fasthttp,tornado,sanic,quart}{,-old}; do
    echo "$runtime $load chain,loop,fan,wait --right 99 --cluster"
  done
  for runtime in django{,-old} flask java jetty; do echo "$runtime $load chain,loop,wait --right 99 --cluster"; done
  echo "nginx $load one,chain --right 99 --cluster"
  echo "tokio $load chain,loop,fan,wait --right 95 --cluster"
  for runtime in node fastify; do echo "$runtime $load pool --right 99 --cluster"; done
  for runtime in java-async netty; do echo "$runtime $load chain,wait --against-packets"; done
  for runtime in java netty; do echo "$runtime $load fan --against-packets"; done
  echo "koa $load pool --against-packets"
  for shape in database waits; do echo "node $load $shape --against-packets"; done
done | grep -E "${1:-.}" | xargs -L1 -P$((($(nproc) + 1) / 2)) python $checks/parents.py
