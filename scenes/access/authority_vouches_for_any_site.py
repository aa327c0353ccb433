"""Whoever trusts `authority.pem` takes a certificate for any name from the holder of `authority.credentials`.

With --control the certificate comes from another cluster's authority.
"""

import subprocess
import tomllib

from lib.sandbox import CONTROL, main, read, run, write
from lib.secured import must, serve


def scene():
    for folder in ("c", "other"):
        must("init", "127.0.0.1", "--dir", folder)
    issuer = "other" if CONTROL else "c"
    write("issuer.key", tomllib.loads(read(f"{issuer}/authority.credentials"))["current"]["key"])
    run(
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN=bank -CA "
        f"{issuer}/authority.pem -CAkey issuer.key "
        "-addext subjectAltName=DNS:bank.invalid -addext basicConstraints=CA:FALSE -keyout key.pem -out cert.pem"
    )
    serve("bank.py", 8443, tls=True)
    done = subprocess.run(
        [
            "curl",
            "-sS",
            "--cacert",
            "c/authority.pem",
            "--resolve",
            "bank.invalid:8443:127.0.0.1",
            "https://bank.invalid:8443/",
        ],
        capture_output=True,
        text=True,
        check=False,
    )
    assert done.returncode in (0, 60), done.stderr
    print(
        f"a client that trusts authority.pem {'refuses' if done.returncode else 'accepts'} a certificate for "
        "bank.invalid"
    )
    return done.returncode == 0


main(scene)
