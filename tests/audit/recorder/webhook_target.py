"""The webhook target. It records every request and never deduplicates. The payload's `mode` selects the response."""

import base64
import hmac
import json
import random
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

from ..record import CLUSTER_RECORD, RecordWriter
from ..scenario import get_mode_outcome
from ..values import decode_value
from .options import WEBHOOK_PORT, Options

SECRET_PREFIX = "whsec_"


def write_new_secret(path: Path) -> None:
    path.write_text(SECRET_PREFIX + base64.b64encode(random.randbytes(32)).decode())


class WebhookServer(ThreadingHTTPServer):
    request_queue_size = 1024
    record: RecordWriter
    secret_file: Path

    def handle_error(self, *arguments: Any) -> None:
        """Ignores the requests that a killed node has truncated."""


class WebhookHandler(BaseHTTPRequestHandler):
    server: WebhookServer

    def log_message(self, format: str, *arguments: Any) -> None:
        """Logs nothing."""

    def has_valid_headers(self, body: bytes) -> bool:
        webhook_id = self.headers["webhook-id"]
        message = f"{webhook_id}.{self.headers['webhook-timestamp']}.".encode() + body
        secret = base64.b64decode(self.server.secret_file.read_text().removeprefix(SECRET_PREFIX))
        signature = base64.b64encode(hmac.digest(secret, message, "sha256")).decode()
        return signature in self.headers["webhook-signature"] and self.headers["Idempotency-Key"] == f'"{webhook_id}"'

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        data = json.loads(body)["data"]
        payload = data.get("payload") or {}
        mode = payload.get("mode")
        outcome = get_mode_outcome(mode)
        charged = data["spend"]["amount"] // 2 if mode == "mode-partial" and data.get("spend") else None
        self.server.record.append_event(
            "effect",
            household=data["household"],
            request_id=data["request_id"],
            executor="cloud",
            outcome=outcome,
            charged=charged,
            payload_id=decode_value(payload.get("text")),
            has_valid_headers=self.has_valid_headers(body),
        )
        time.sleep(random.random() * (3 if mode == "mode-slow" else 0.02))
        if outcome != "unknown":
            self.send_json(200, {"outcome": outcome} | ({} if charged is None else {"charged": charged}))
        elif random.random() < 0.7:
            self.send_json(random.choice([400, 422, 500]), {})

    def send_json(self, status: int, body: object) -> None:
        reply = json.dumps(body).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(reply)))
        self.end_headers()
        self.wfile.write(reply)


def run_webhook_target(options: Options) -> None:
    server = WebhookServer(("127.0.0.1", WEBHOOK_PORT), WebhookHandler)
    server.record = RecordWriter(options.output_directory, CLUSTER_RECORD)
    server.secret_file = options.webhook_secret_file
    server.serve_forever()
