"""Waiting submitters keep an effect stream's client from reaching `http_address` for `effect/finish`.

Trigger: as many submitters as the daemon's descriptor limit. The control has 10.
"""

import json
import socket
import subprocess

from common import BINARY, IS_CONTROL, require, run_test

DESCRIPTOR_LIMIT = 96
SUBMITTER_COUNT = 10 if IS_CONTROL else DESCRIPTOR_LIMIT


def check_finish(cluster):
    hub = cluster.join_device("hub")
    hub.run("policy", "set", "-", stdin=json.dumps({"kinds": {"timer": {"consistency": "local"}}}))
    hub.run("sync")
    serve = [BINARY, "serve", "--json", "--dir", hub.directory]
    command = ["sh", "-c", f'ulimit -n {DESCRIPTOR_LIMIT}; exec "$@"', "sh", *serve]
    daemon = subprocess.Popen(command, env=hub.env, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    cluster.processes.append(daemon)
    host, port = json.loads(daemon.stdout.readline())["http_address"].rsplit(":", 1)
    token = (hub.directory / "http-token").read_text().strip()
    connections = []

    def send_request(method, path, **document):
        body = json.dumps(document) if document else ""
        connection = socket.create_connection((host, int(port)), timeout=20)
        connections.append(connection)
        headers = f"Host: localhost\r\nAuthorization: Bearer {token}\r\nContent-Length: {len(body)}"
        connection.sendall(f"{method} /v1/{path} HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode())
        return connection.makefile("rb")

    stream = send_request("GET", "effect/stream")
    require(b" 200 " in stream.readline(), "the effect stream did not open")
    for index in range(SUBMITTER_COUNT):
        action = {"request_id": f"timer-{index}", "kind": "timer", "executor": "device"}
        send_request("POST", "action/submit", action=action)
    effect = json.loads(next(line for line in stream if line.startswith(b"data:"))[len("data:") :])
    response = send_request("POST", "effect/finish", effect_id=effect["effect_id"], outcome="succeeded")
    try:
        require(b" 200 " in response.readline(), "effect/finish failed")
    except TimeoutError:
        return "expected a response to effect/finish, got none within 20 s"
    return None


run_test(check_finish)
