# Shared by the scripts in checks/, which source it from the repository's root.
set -euo pipefail

# The program under test. The rigs' programs lie beside it.
reqpath=$(realpath -m "${REQPATH:-target/release/reqpath}")
export REQPATH=$reqpath

scratch=$(mktemp -d)
last_failure=$PWD/target/failed/${0##*/}
# A sandbox's own files end with it, so it copies them here.
export SANDBOX_COPIES=$scratch/sandboxes

# A failure that depends on timing may not come again, so its files stay until the same script's next one.
clean_up() {
  local status=$?
  jobs -p | xargs -r kill 2>/dev/null || true
  wait
  if ((status)); then
    rm -rf "$last_failure" && mkdir -p "${last_failure%/*}" && mv "$scratch" "$last_failure"
    echo "Its files are in $last_failure" >&2
  fi
  rm -rf "$scratch"
}
trap clean_up EXIT

# Tools and earlier releases, which no commit changes. It is safe to delete.
cache=${XDG_CACHE_HOME:-/var/tmp}/reqpath-ci-$UID
mkdir -p "$cache"

# A new release of a tool must not fail a commit that passed. Delete the cache after changing these.
versions=$PWD/.ci/versions
export PIP_CONSTRAINT=$versions/python.txt npm_config_before=2027-01-10

# need PROGRAM DEBIAN_PACKAGE
need() (
  exec 9>"$cache/apt.lock" && flock 9
  command -v "$1" >/dev/null && return
  [[ $(find "$cache" -maxdepth 1 -name apt.updated -mmin -30) ]] || { apt-get update -qq && touch "$cache/apt.updated"; }
  DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends "$2" >/dev/null 9>&-
)

# once FOLDER COMMAND...: has the command fill the folder, unless that has been done.
once() (
  exec 9>"$1.lock" && flock 9
  [[ ! -e $1/.done ]] || return 0
  rm -rf "$1"
  "${@:2}"
  touch "$1/.done"
)

make_python() {
  python3 -m venv "$1"
  "$1/bin/pip" install -q --disable-pip-version-check "${@:2}"
}

# Puts a Python with just these packages on the path.
python_with() {
  local folder
  folder=$cache/python-$(sha256sum <<<"$*" | cut -c -16)
  once "$folder" make_python "$folder" "$@"
  PATH=$folder/bin:$PATH
}

# conda_with NAME[=SERIES]: puts a package of conda-forge on the path.
conda_with() {
  local exact
  exact=$(grep "^$1[=.]" "$versions/conda.txt") || { echo "$versions/conda.txt lacks $1" >&2 && return 1; }
  once "$cache/conda-$1" micromamba create --quiet --yes --prefix "$cache/conda-$1" --channel conda-forge "$exact"
  PATH=$PATH:$cache/conda-$1/bin
}

# Installs the UI's tools beside it, unless they are as its lock file says.
ui_tools() (
  cd crates/3-serve/api/ui
  exec 9<package-lock.json && flock 9
  [[ node_modules/.package-lock.json -nt package-lock.json ]] || npm ci --silent
)

# Ends a run that is only to install what its check needs, as while the program is being built.
installed() {
  [[ ! ${ONLY_INSTALL:-} ]] || exit 0
}

# Starts the check again with a loopback of its own and no other network, so that checks share no port.
# Call it with the check's arguments, once everything is installed.
own_network() {
  installed
  [[ ! ${HAS_OWN_NETWORK:-} && $UID == 0 ]] || return 0
  need ip iproute2
  rmdir "$scratch"
  HAS_OWN_NETWORK=1 exec unshare --net sh -c 'ip link set lo up && exec "$@"' sh "$0" "$@"
}

# eventually SECONDS COMMAND...
eventually() {
  local deadline=$((SECONDS + $1))
  until "${@:2}"; do
    ((SECONDS < deadline)) || { echo "still failing after $1 s: ${*:2}" >&2; return 1; }
    sleep 0.5
  done
}

# Runs a program's demo outside the checkout until it has traces, and sets `url`.
start_demo() {
  (cd "$scratch" && exec "$1" demo) >"$scratch/demo.log" &
  eventually 60 grep -qs 'http://' "$scratch/demo.log"
  url=$(grep -om1 'http://[0-9.:]*' "$scratch/demo.log")
  eventually 60 answer_holds '/api/v1/traces?limit=1' '"spans"'
}

# answer_holds PATH TEXT
answer_holds() {
  [[ $(curl -fsS "$url$1") == *"$2"* ]]
}
