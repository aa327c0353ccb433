"""`init` must add a host and say what to do, or change nothing, though another node's file has a typing error.

With --control no file is broken.
"""

import os
import subprocess

from lib.sandbox import CONTROL, REQPATH, main, read, run, write


def scene():
    run([REQPATH, "init", "a1/east,a2/east,b1/west", "--dir", "c"])
    sound, add = read("c/node-2.toml"), [REQPATH, "init", "b2/west", "--dir", "c"]
    write("c/node-2.toml", sound + "memory = 8GiB\n" * (not CONTROL))
    first = subprocess.run(add, capture_output=True, text=True, check=False)
    is_halfway = first.returncode != 0 and os.path.exists("c/node-4.toml")
    write("c/node-2.toml", sound)
    print(first.stdout + first.stderr, "Once the file is mended:", run(add), sep="\n")
    print(f"init exited with {first.returncode}, and stopped halfway: {is_halfway}")
    return is_halfway


main(scene)
