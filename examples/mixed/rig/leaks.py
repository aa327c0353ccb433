"""Looks for the planted secret in all that reqpath wrote, sent or answered."""

import base64
import contextlib
import re
from collections.abc import Iterable, Iterator
from pathlib import Path

import zstandard
from harness.packets import read_streams
from harness.sandbox import Process

from .stack import SECRET

ZSTD_FRAME = re.compile(rb"\x28\xb5\x2f\xfd")
STEM = SECRET[:-1].encode()
# Any case; in hexadecimal; and in base64, where it may stand at three offsets.
SPELLINGS = [STEM.lower(), STEM.hex().encode()]
SPELLINGS += [
    base64.b64encode(bytes(shift) + SECRET.encode() + b" ")[shift + 1 : shift + 9].lower() for shift in range(3)
]


def unpacked(data: bytes) -> Iterator[bytes]:
    """The bytes themselves, and what any compressed frame among them holds."""
    yield data
    for frame in ZSTD_FRAME.finditer(data):
        with contextlib.suppress(zstandard.ZstdError):
            plain = zstandard.ZstdDecompressor().decompressobj().decompress(memoryview(data)[frame.start() :])
            yield from unpacked(plain)


def search(what: str, sources: Iterable[bytes], control: str) -> list[str]:
    """Gives what is wrong. The control is a text that must be found, to show that the search can read these."""
    problems, has_control = [], False
    for data in (plain.lower() for source in sources for plain in unpacked(source)):
        has_control |= control.lower().encode() in data
        for at in (data.find(spelling) for spelling in SPELLINGS if spelling in data):
            problems.append(f"the secret is in {what}: {data[max(0, at - 40) : at + 40]!r}")
    return problems[:3] + ([] if has_control else [f"{control!r} is not in {what}, so they were not read"])


def start_tap(folder: Path) -> Process:
    """On the sandbox's own loopback, where the nodes are."""
    command = ("tcpdump", "-Z", "root", "-B", 65536, "-Ui", "lo", "-w", folder / "lo.pcap", "tcp")
    return Process(folder / "tap.log", *command).wait_to_say("listening on")


def read_spools(folder: Path) -> list[bytes]:
    """While no node answers. An agent then removes nothing, but may rename a file that it has just written."""
    while True:
        with contextlib.suppress(FileNotFoundError):
            return [file.read_bytes() for file in (folder / "spools").rglob("*") if file.is_file()]


def search_everywhere(folder: Path, spools: list[bytes], answers: list[bytes]) -> list[str]:
    """Once the tap and the cluster have stopped, and the traces have been exported."""
    streams = [bytes(it.data) for streams in read_streams([folder / "lo.pcap"]).values() for it in streams]
    stored = (file.read_bytes() for file in (folder / "cluster").rglob("*") if file.is_file() and file.suffix != ".log")
    logs = [*folder.glob("reqpath-*.log"), *(folder / "cluster").rglob("*.log")]
    return [
        *search("spools", spools, "insert shipments"),
        *search("shipments", (it for it in streams if it.startswith(b"POST ")), "insert shipments"),
        *search("the nodes' traffic", streams, "insert shipments"),
        *search("the nodes' files", stored, "insert shipments"),
        *search("logs", map(Path.read_bytes, logs), "capturing"),
        *search("answers", [*answers, (folder / "traces.jsonl").read_bytes()], "insert shipments"),
    ]
