#!/usr/bin/env python3
"""The mixed stack's scoreboards. They need root."""

import argparse
import os
import random
import resource
import shutil
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
PYTHON = HERE / ".installed/bin/python"
TOOLS = """chromium dnsmasq ip java mariadbd memcached mongod nats-server nft nginx node openssl psql rabbitmq-server
redis-server tcpdump"""
GRADES = ["right", "unsure", "wrong"]
RIGHT_FAULTS_MIN = 11


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    what = "score calls and look for secrets, score messages, judge the faults, or just install what they need"
    parser.add_argument("board", choices=["calls", "messages", "faults", "install"], help=what)
    parser.add_argument("names", nargs="*", help="which queues or faults; all unless given")
    parser.add_argument("--program", type=Path, default=HERE / "../../target/release/reqpath")
    parser.add_argument("--keep", type=Path, metavar="DIR", help="keep each run's logs and traces in a folder here")
    parser.add_argument("--jobs", type=int, default=1, help="runs side by side, each of which takes 2 GB")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="of the users' requests")
    parser.add_argument("--seconds", type=float, default=40, help="that are scored, or that a fault lasts")
    parser.add_argument("--no-probes", action="store_true", help="run the agents without probes")
    parser.add_argument("--stage", help=argparse.SUPPRESS)
    return parser.parse_intermixed_args()


def install() -> None:
    if missing := [tool for tool in TOOLS.split() if not shutil.which(tool)]:
        sys.exit(f"{', '.join(missing)} not found. README.md says what to install")
    if not PYTHON.exists():
        subprocess.run([sys.executable, "-m", "venv", PYTHON.parent.parent], check=True)
    options = ["--quiet", "--disable-pip-version-check", "--requirement", str(HERE / "services/requirements.txt")]
    subprocess.run([PYTHON, "-m", "pip", "install", *options], check=True)


def stage(options: argparse.Namespace) -> int:
    """Gives the run's grade."""
    from harness import sandbox

    from rig import staging

    sandbox.enter(own_loopback=True)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    folder = sandbox.make_folder()
    run = (options.program.resolve(), folder, ["--no-probes"] * options.no_probes, options.seed, options.seconds)
    try:
        if options.board == "faults":
            return GRADES.index(staging.stage_fault(*run, options.stage))
        has_passed = (
            staging.stage_calls(*run) if options.board == "calls" else staging.stage_messages(*run, options.stage)
        )
        return GRADES.index("right" if has_passed else "wrong")
    finally:
        if options.keep:
            (kept := options.keep / options.stage).mkdir(parents=True, exist_ok=True)
            for file in [*folder.glob("*.log"), *folder.glob("*.json*")]:
                shutil.copy(file, kept)


def main() -> None:
    options = parse_arguments()
    if Path(sys.prefix) != PYTHON.parent.parent:
        install()
        os.execve(PYTHON, [str(PYTHON), *sys.argv], os.environ | {"PYTHONPATH": str(HERE.with_name("shop"))})
    # An exit code of 1 is that of a run that could not be staged.
    if options.stage:
        sys.exit(10 + stage(options))
    from rig.faults import FAULTS, FURTHER_FAULTS
    from rig.stack import ANONYMOUS, BROKERS, VARIANTS

    boards = {"calls": ["calls"], "messages": [*BROKERS, *VARIANTS], "faults": list(FAULTS), "install": []}
    known = boards[options.board]
    if unknown := set(options.names) - {*known, *(ANONYMOUS if options.board == "messages" else FURTHER_FAULTS)}:
        sys.exit(f"{', '.join(unknown)} is none of {', '.join(known)}")

    def grade(name: str) -> str:
        code = subprocess.call([sys.executable, *sys.argv, f"--seed={options.seed}", f"--stage={name}"])
        return GRADES[code - 10] if 10 <= code < 10 + len(GRADES) else "not staged"

    with ThreadPoolExecutor(options.jobs) as pool:
        grades = Counter(pool.map(grade, options.names or known))
    print(f"Seed {options.seed}: " + ", ".join(f"{count} {grade}" for grade, count in grades.items()))
    # The list of faults has a healthy run too.
    spared = len(FAULTS) - 1 - RIGHT_FAULTS_MIN if options.board == "faults" and not options.names else 0
    sys.exit(grades["right"] + min(grades["unsure"], spared) < grades.total())


if __name__ == "__main__":
    main()
