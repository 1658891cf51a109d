"""HTTP requests and server-sent events, to loopback only."""

import contextlib
import functools
import http.client
import json
import os
import ssl
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from ..record import Json

# The status of a request whose result is unknown because its transport failed.
NO_RESPONSE = 0
Response = tuple[int, Json]
TRANSPORT_ERRORS = (OSError, http.client.HTTPException, ValueError)

idle_connections = threading.local()
os.register_at_fork(after_in_child=lambda: vars(idle_connections).clear())


@functools.cache
def load_tls_context(ca_file: Path) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=ca_file)


@dataclass(frozen=True)
class Endpoint:
    port: int
    base_path: str
    token: str
    # Selects HTTPS.
    ca_file: Path | None = None

    def create_connection(self, timeout_s: float) -> http.client.HTTPConnection:
        if self.ca_file is None:
            return http.client.HTTPConnection("127.0.0.1", self.port, timeout_s)
        context = load_tls_context(self.ca_file)
        return http.client.HTTPSConnection("127.0.0.1", self.port, timeout=timeout_s, context=context)

    def send_request(
        self, path: str, body: Json, timeout_s: float = 6, headers: dict[str, str] | None = None, method: str = "POST"
    ) -> Response:
        connections = vars(idle_connections)
        connection = connections.pop(str(self.port), None) or self.create_connection(timeout_s)
        headers = {"Authorization": f"Bearer {self.token}", **(headers or {})}
        try:
            connection.timeout = timeout_s
            if connection.sock:
                connection.sock.settimeout(timeout_s)
            connection.request(method, f"{self.base_path}/{path}", json.dumps(body).encode(), headers)
            response = connection.getresponse()
            result = json.loads(response.read() or b"{}")
        except TRANSPORT_ERRORS as error:
            connection.close()
            return NO_RESPONSE, {"error": repr(error)}
        connections[str(self.port)] = connection
        if response.status in (412, 428):
            return self.send_request(path, body, timeout_s, headers | {"If-Match": response.headers["ETag"]}, method)
        return response.status, result

    def iterate_events(self, path: str, timeout_s: float) -> Iterator[tuple[str | None, str | None, Any]]:
        """Yields the name, id and data of each server-sent event, until the stream ends or is idle for `timeout_s`."""
        fields: dict[str, str] = {}
        with contextlib.suppress(*TRANSPORT_ERRORS), contextlib.closing(self.create_connection(timeout_s)) as stream:
            stream.request("GET", f"{self.base_path}/{path}", headers={"Authorization": f"Bearer {self.token}"})
            for line in stream.getresponse():
                if line.strip():
                    name, _, text = line.decode().partition(":")
                    fields[name] = text.strip()
                    continue
                if "data" in fields:
                    yield fields.get("event"), fields.get("id"), json.loads(fields["data"])
                fields = {}
