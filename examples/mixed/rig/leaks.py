"""Looks for the planted secret in all that reqpath wrote, sent or answered."""

import base64
import contextlib
import re
from collections.abc import Iterable, Iterator

import zstandard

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
