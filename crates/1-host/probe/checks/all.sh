#!/usr/bin/env bash
# The probes on real runtimes. Needs root, Linux 6.3 with BTF, and micromamba. A probe that is refused fails it.
source .ci/support.sh
checks=crates/1-host/probe/checks
# shellcheck source=crates/1-host/probe/checks/install.sh
source $checks/install.sh
python_with mypy==2.5.0 ruff==0.17.8
ruff check --no-cache --line-length 120 $checks
ruff format --no-cache --line-length 120 --check $checks
MYPYPATH=$PYTHONPATH mypy --strict --cache-dir "$scratch/mypy" $checks/*.py

plain="chain,loop,fan,wait --right 99"
pools="pool,cache,database"
xargs -L1 -P$((($(nproc) + 1) * 2 / 3)) sh -c "python $checks/\"\$@\"" sh <<END
harmless.py go
harmless.py fastapi
sockets.py
parents.py aiohttp saturated $plain --cluster
parents.py aiohttp-old paced $pools,blocking --right 99
parents.py fastapi-old saturated $plain
parents.py fastapi paced $pools,blocking --right 99
parents.py fastapi paced channel --against-packets
parents.py flask saturated $pools,$plain
parents.py go saturated $plain --cluster
parents.py go-old paced $plain
parents.py go-old saturated pool,database,channel,waits --right 99
parents.py java saturated chain,loop,wait --right 99
parents.py nginx saturated one,chain --right 99
parents.py node saturated $plain --cluster
parents.py node-fetch paced $plain
parents.py node paced database --against-packets
parents.py node-old saturated pool,$plain
parents.py node-old paced chain,cache,channel --right 95
END
