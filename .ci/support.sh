# Shared by the scripts in checks/, which source it from the repository's root.
set -euo pipefail

scratch=$(mktemp -d)
trap 'jobs -p | xargs -r kill 2>/dev/null; wait; rm -rf "$scratch"' EXIT

# need PROGRAM DEBIAN_PACKAGE
need() {
  command -v "$1" >/dev/null && return
  apt-get update -qq
  DEBIAN_FRONTEND=noninteractive apt-get install -qq -y --no-install-recommends "$2" >/dev/null
}

# Puts a fresh Python with these packages on the path.
python_with() {
  python3 -m venv "$scratch/python"
  PATH=$scratch/python/bin:$PATH
  pip install -q --disable-pip-version-check "$@"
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
