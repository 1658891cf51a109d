"""The direct entry point for frequent calls, and a faster buffer for the others. See src/packed.rs."""

import ctypes
import pickle
from typing import Any

from ._errors import ERROR_TYPES
from ._ffi import homestate_ffi as ffi

GET, LIST, LIST_CONFLICTS, PUT = range(4)


class _ByteSlice(ctypes.Structure):
    _fields_ = [("data", ctypes.c_void_p), ("length", ctypes.c_size_t)]


_call = ffi._UniffiLib.homestate_call_packed
_call.argtypes = [ctypes.c_void_p, ctypes.c_uint32, *[ctypes.c_char_p, ctypes.c_size_t] * 3]
_call.restype = _ByteSlice


def call_packed(address: int, operation: int, key: str, value: bytes = b"", token: bytes = b"") -> Any:
    """The caller keeps the device at `address` alive."""
    encoded_key = key.encode()
    output = _call(address, operation, encoded_key, len(encoded_key), value, len(value), token, len(token))
    # The library builds this pickle. Stored data is only ever the length-prefixed operand of an opcode.
    result = pickle.loads(ctypes.string_at(output.data, output.length))
    if len(result) == 2:
        raise ERROR_TYPES[result[0]](result[1])
    return result[0]


def _write_bytes(builder: Any, value: bytes) -> None:
    with builder._reserve(len(value)):
        ctypes.memmove(ctypes.addressof(builder.rbuf.data.contents) + builder.rbuf.len, value, len(value))


# The generated method copies one byte per Python statement. The generator's version is pinned.
setattr(ffi._UniffiRustBufferBuilder, "write", _write_bytes)
