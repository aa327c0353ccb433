"""Runs a scene as root in network, pid and mount namespaces of its own, so that all that it starts ends with it."""

import os
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

RIGHT, WRONG, UNJUDGED = 0, 1, 2
# Python itself exits with 1 when a script breaks, so the inner process adds this to its verdict.
INNER_OFFSET = 10

CONTROL = "--control" in sys.argv
REQPATH = os.path.abspath(os.environ.get("REQPATH", "target/release/reqpath"))
SCENES = Path(__file__).resolve().parents[1]
FOLDER = Path(os.environ.get("SCENE_FOLDER", "."))
S, MS, US = 10**9, 10**6, 10**3
BEGAN = time.time()


class Unjudged(Exception):
    """The scene did not get to where it could be judged."""


def main(scene, limit_s=340, in_memory=True, has_outside=False):
    """Runs `scene()` in FOLDER. It prints its figures, and returns whether the product was wrong.

    FOLDER is in memory by default, so that a busy disk stalls no node. An agent in the first process's network
    namespace takes all others for its containers: `has_outside` puts the scene in a second one.
    """
    if "SCENE_FOLDER" in os.environ:
        os._exit(INNER_OFFSET + judge(scene, in_memory))
    command = ["unshare", "--net", "--ipc", "--pid", "--fork", "--mount-proc", "--kill-child"]
    command += ["sh", "-c", 'unshare --net "$@"; exit $?', "sh"] * has_outside
    command += [sys.executable, "-u", os.path.abspath(sys.argv[0]), *sys.argv[1:]]
    env = {k: v for k, v in os.environ.items() if "proxy" not in k.lower() and not k.startswith(("REQPATH", "OTEL"))}
    folder = Path(tempfile.mkdtemp(prefix="reqpath-scene-"))
    folder.chmod(0o755)
    env |= {"SCENE_FOLDER": str(folder), "REQPATH": REQPATH, "PYTHONPATH": str(SCENES)}
    try:
        verdict = subprocess.run(command, env=env, timeout=limit_s, check=False).returncode - INNER_OFFSET
    except subprocess.TimeoutExpired:
        print("not judged: out of time")
        verdict = UNJUDGED
        time.sleep(3)  # Its control groups are busy until its processes have gone.
    for controller in ("cpu", "memory"):
        for path, _, _ in os.walk(own_group(controller) / folder.name, topdown=False):
            os.rmdir(path)
    shutil.rmtree(folder, ignore_errors=True)
    sys.exit(verdict if verdict in (RIGHT, WRONG) else UNJUDGED)


def judge(scene, in_memory):
    try:
        run("ip link set lo up && mount -t tmpfs scene /dev/shm")
        if in_memory:
            run(f"mount -t tmpfs -o size=8g,mode=755 scene {FOLDER}")
        os.chdir(FOLDER)
        return WRONG if scene() else RIGHT
    except Exception as why:  # noqa: BLE001
        traceback.print_exc()
        print(f"not judged: {why}")
        return UNJUDGED


def say(*words):
    print(f"{time.time() - BEGAN:6.1f} s ", *words)


def run(command, stdin=None):
    """Runs a line of the shell or a list of words, and gives its output."""
    is_line = isinstance(command, str)
    command = command if is_line else list(map(str, command))
    done = subprocess.run(command, shell=is_line, input=stdin, capture_output=True, text=True, check=False)
    if done.returncode:
        raise Unjudged(f"{command}: {done.stdout} {done.stderr}")
    return done.stdout


def read(name):
    return Path(name).read_text()


def lines(name):
    return read(name).splitlines()


def write(name, text=""):
    Path(name).write_text(text)
    return name


def until(what, limit_s, holds, needed=True):
    """Gives the first true value of `holds()`."""
    end = time.time() + limit_s
    while not (value := holds()) and time.time() < end:
        time.sleep(0.2)
    if needed and not value:
        raise Unjudged(f"not within {limit_s} s: {what}")
    return value


def listening(*ports):
    for port in ports:
        until(f"port {port} is open", 40, lambda port=port: f":{port} " in run("ss -ltn"))


def own_group(controller):
    """The folder of this process's control group in version 1's hierarchy of that controller."""
    rows = [line.split(":", 2) for line in read("/proc/self/cgroup").splitlines()]
    path = next((path for _, names, path in rows if controller in names.split(",")), "/")
    return Path(f"/sys/fs/cgroup/{controller}{path}")


def group(controller, name, **settings):
    """Makes a control group below this process's own, and gives its folder."""
    if not (own_group(controller) / "tasks").exists():
        raise Unjudged("this scene needs cgroup v1")
    folder = own_group(controller) / FOLDER.name / name
    folder.mkdir(parents=True, exist_ok=True)
    for key, value in settings.items():
        write(folder / f"{controller}.{key}", str(value))
    return str(folder)


def within(folder):
    """The words that start a command in that control group."""
    return ["sh", "-c", 'echo 0 > "$0/cgroup.procs" && exec "$@"', folder]
