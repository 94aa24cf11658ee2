"""What a pulled disk shows."""

import contextlib
import os
from typing import Iterator

import content

MOST_READ = 64 << 20  # of one process's folder


def files(folder: str) -> Iterator[tuple[str, bytes]]:
    left = MOST_READ
    for inside, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(OSError), open(os.path.join(inside, name), "rb") as file:
                data = file.read(left)
                left -= len(data)
                yield file.name, data


def shown(folder: str, wanted: dict[str, list[bytes]]) -> set[tuple[str, str]]:
    """The files of a folder that have some of the wanted bytes, and what those are."""
    return {(path, what) for path, data in files(folder) for what, forms in wanted.items() if any(form in data for form in forms)}


def search(t) -> None:
    """No folder shows an object's bytes or an S3 secret, and no node's shows a name. An earlier release's data may."""
    lab, c = t.lab, t.clients
    anywhere = {"an object's bytes": content.samples(4), "the secret of an S3 key": [key.secret.encode() for key in c.keys.values()]}
    names = {"an object's name": [name.encode() for _, name in c.written if len(name) >= 8][:4]}
    for process in t.rng.sample(lab.names("node"), 4) + lab.names("gateway")[:2] + lab.metadata():
        for path, what in shown(lab.path(process), anywhere | (names if process in lab.names("node") else {})):
            t.breach("plain", f"{path} shows {what}")
