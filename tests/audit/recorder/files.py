"""Damages and searches the programs' files."""

import contextlib
import re
from pathlib import Path
from random import Random


def damage_file(path: Path, generator: Random, mode: str) -> None:
    """`mode` is "truncate", "flip" or "overwrite"."""
    size = path.stat().st_size if path.is_file() else 0
    if size == 0:
        return
    with open(path, "r+b") as file:
        offset = generator.randrange(size)
        file.seek(offset)
        if mode == "truncate":
            file.truncate(offset)
        elif mode == "flip":
            byte = file.read(1)[0]
            file.seek(offset)
            file.write(bytes([byte ^ 1 << generator.randrange(8)]))
        else:
            file.write(generator.randbytes(min(size - offset, generator.choice([8, 500, 6000]))))


def search_files(directory: Path, pattern: str) -> dict[str, str]:
    """Returns each distinct match of `pattern` in the raw bytes under `directory`, with one file that has it."""
    matches: dict[str, str] = {}
    for path in directory.glob("**/*"):
        with contextlib.suppress(FileNotFoundError, IsADirectoryError):
            matches |= {match.decode(): path.name for match in re.findall(pattern.encode(), path.read_bytes())}
    return matches
