"""Replaces the generated method that copies an argument one byte per statement. The generator's version is pinned."""

import ctypes
from typing import Any

from ._ffi import homestate_ffi as ffi


def _write_bytes(builder: Any, value: bytes) -> None:
    with builder._reserve(len(value)):
        ctypes.memmove(ctypes.addressof(builder.rbuf.data.contents) + builder.rbuf.len, value, len(value))


def install_buffer_writer() -> None:
    ffi._UniffiRustBufferBuilder.write = _write_bytes  # type: ignore[method-assign]
