"""Replaces the slowest generated methods, which every call runs. The generator's version is pinned."""

import ctypes
from typing import Any

from ._ffi import homestate_ffi as ffi

_LENGTH_BYTES = 4
_allocate_buffer = ffi._UniffiLib.ffi_homestate_ffi_rustbuffer_alloc
_free_buffer = ffi._UniffiLib.ffi_homestate_ffi_rustbuffer_free
_check_status: Any = ffi._uniffi_check_call_status


def _write_bytes(builder: Any, value: bytes) -> None:
    with builder._reserve(len(value)):
        ctypes.memmove(ctypes.addressof(builder.rbuf.data.contents) + builder.rbuf.len, value, len(value))


def _call_rust(error_converter: Any, function: Any, *arguments: Any) -> Any:
    # A new structure is zeroed, which is a success without an error buffer. ctypes passes it by reference.
    status = ffi._UniffiRustCallStatus()
    result = function(*arguments, status)
    if status.code:
        _check_status(error_converter, status)
    return result


def _lower_string(value: str) -> Any:
    encoded = value.encode()
    buffer = _call_rust(None, _allocate_buffer, len(encoded))
    ctypes.memmove(buffer.data, encoded, len(encoded))
    return buffer


def _lift_bytes(buffer: Any) -> Any:
    try:
        return buffer.data[_LENGTH_BYTES : buffer.len]
    finally:
        _call_rust(None, _free_buffer, buffer)


def install_fast_paths() -> None:
    generated: Any = ffi
    generated._UniffiRustBufferBuilder.write = _write_bytes
    generated._uniffi_rust_call_with_error = _call_rust
    generated._UniffiFfiConverterString.lower = staticmethod(_lower_string)
    generated._UniffiFfiConverterBytes.lift = staticmethod(_lift_bytes)
