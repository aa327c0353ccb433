"""Runs scenes side by side, and holds each one's verdict against scenes.toml."""

import argparse
import os
import queue
import re
import subprocess
import sys
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from lib.sandbox import RIGHT, SCENES, WRONG

# Some bugs are races, and one showing proves them. A fixed bug gets one try.
TRIES_OF_A_KNOWN_ISSUE = 3


@dataclass
class Scene:
    name: str
    bug: str
    known_issue: bool = False
    quick: bool = False
    cores: int = 2


class Cores:
    """Lends this process's cores, so that no two scenes share one."""

    def __init__(self):
        self.count, self.free, self.turn = len(os.sched_getaffinity(0)), queue.SimpleQueue(), threading.Lock()
        self.give_back(sorted(os.sched_getaffinity(0)))

    def take(self, count):
        with self.turn:
            return [self.free.get() for _ in range(min(count, self.count))]

    def give_back(self, cores):
        for core in cores:
            self.free.put(core)


def attempt(scene, cores, options):
    """Gives the verdict, or None if the scene judged nothing, and all that it printed."""
    command = ["taskset", "-c", ",".join(map(str, cores)), sys.executable, SCENES / f"{scene.name}.py", *options]
    env = os.environ | {"PYTHONPATH": str(SCENES), "PYTHONDONTWRITEBYTECODE": "1"}
    done = subprocess.run(command, env=env, stdin=subprocess.DEVNULL, capture_output=True, text=True, check=False)
    # Python also exits with 1 when a script breaks before its scene begins. It has then printed no figure.
    is_judged = done.returncode in (RIGHT, WRONG) and done.stdout
    return done.returncode if is_judged else None, done.stderr + done.stdout


def passes(scene, pool, is_control):
    expected = WRONG if scene.known_issue and not is_control else RIGHT
    cores, began = pool.take(scene.cores), time.monotonic()
    for _ in range(TRIES_OF_A_KNOWN_ISSUE if expected == WRONG else 1):
        verdict, output = attempt(scene, cores, ["--control"] * is_control)
        if verdict == expected:
            break
    pool.give_back(cores)
    word = {RIGHT: "the product is right", WRONG: "the bug shows", None: "nothing was judged"}[verdict]
    told = f"{scene.bug} {scene.name}, in {time.monotonic() - began:.0f} s: {word}"
    report = f"ok {told}: {output.splitlines()[-1]}" if verdict == expected else f"{output}FAILED {told}"
    sys.stdout.write(report + "\n")
    return verdict == expected


def disagreements(scenes):
    """Between the table, the scripts and the manual's known issues."""
    page = "docs/reference/known-issues.md"
    paths = (it.relative_to(SCENES) for it in SCENES.glob("*/*.py"))
    scripts = {str(it.with_suffix("")) for it in paths if it.parent != Path("lib")}
    listed, open_bugs = {it.name for it in scenes}, {it.bug for it in scenes if it.known_issue}
    cited = set(re.findall(r"(?m)^\| [^|]*\b(\w+)\b[^|]*\|.*`\.ci/scenes \1`", (SCENES.parent / page).read_text()))
    yield from (f"scenes.toml lacks {it}" for it in sorted(scripts - listed))
    yield from (f"{it} has no script" for it in sorted(listed - scripts))
    yield from (f"{page} has no row for {it} with the test `.ci/scenes {it}`" for it in sorted(open_bugs - cited))
    yield from (f"{page} cites a scene for {it}, but none is a known issue" for it in sorted(cited - open_bugs))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("wanted", nargs="*", metavar="ID", help="only these bugs, scenes or subjects")
    parser.add_argument("--quick", action="store_true", help="only the quick scenes")
    parser.add_argument("--control", action="store_true", help="leave the triggers out, so that every scene must pass")
    given = parser.parse_args()
    scenes = [Scene(name, **row) for name, row in tomllib.loads((SCENES / "scenes.toml").read_text()).items()]
    if faults := list(disagreements(scenes)):
        sys.exit("\n".join(faults))
    names = lambda scene: {scene.bug, scene.name, scene.name.partition("/")[0]}
    if unknown := set(given.wanted).difference(*map(names, scenes)):
        sys.exit(f"there is no scene for {', '.join(sorted(unknown))}")
    chosen = [it for it in scenes if (not given.wanted or names(it) & set(given.wanted)) and it.quick >= given.quick]
    sys.stdout.reconfigure(line_buffering=True)
    pool = Cores()
    with ThreadPoolExecutor(pool.count) as threads:
        results = list(threads.map(lambda scene: passes(scene, pool, given.control), chosen))
    print(f"{sum(results)} of {len(results)} scenes are as expected")
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
