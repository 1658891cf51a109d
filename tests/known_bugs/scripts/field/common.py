"""Shared driver: a local cluster, devices, a webhook target and an in-memory S3 server. argv[1] is the binary."""

import base64
import contextlib
import hashlib
import http.server
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.error
import urllib.parse
import urllib.request
from pathlib import Path
from xml.sax.saxutils import escape, unescape

BINARY = str(Path(sys.argv[1]).resolve())
IS_CONTROL = "--control" in sys.argv
CLEANUP = contextlib.ExitStack()
BASE_ENVIRONMENT = {
    name: value
    for name, value in os.environ.items()
    if not name.startswith("AWS_") and not name.lower().endswith("_proxy")
}


class SetupError(Exception):
    pass


def run_test(test):
    """Calls test(root), which returns (is_correct, message), and exits 0, 1, or 2 after an exception."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        with CLEANUP:
            root = Path(tempfile.mkdtemp())
            CLEANUP.callback(shutil.rmtree, root, ignore_errors=True)
            is_correct, message = test(root)
    except Exception:
        traceback.print_exc()
        print("the setup failed")
        sys.exit(2)
    print(message)
    sys.exit(0 if is_correct else 1)


def poll_until(predicate, timeout_s):
    deadline = time.monotonic() + timeout_s
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return result


def wait_until(predicate, timeout_s, label):
    if not (result := poll_until(predicate, timeout_s)):
        raise SetupError(f"timeout after {timeout_s} s: {label}")
    return result


def try_cli(*arguments, stdin=None, environment=None, timeout_s=120, binary=None, prefix=()):
    """Returns (exit code, parsed stdout, stderr). The exit code is None after timeout_s."""
    try:
        result = subprocess.run(
            [*prefix, binary or BINARY, *map(str, arguments), "--json"],
            input=stdin,
            text=True,
            env={**BASE_ENVIRONMENT, **(environment or {})},
            capture_output=True,
            timeout=timeout_s,
        )
    except subprocess.TimeoutExpired:
        return None, {}, f"no exit within {timeout_s} s"
    try:
        return result.returncode, json.loads(result.stdout), result.stderr.strip()
    except ValueError:
        return result.returncode, {"text": result.stdout}, result.stderr.strip()


def require_success(result):
    exit_code, document, stderr = result
    if exit_code != 0:
        raise SetupError(f"exit code {exit_code}: {str(document)[:500]} {stderr[-500:]}")
    return document


def send_request(url, token=None, body=None, timeout_s=60):
    """Returns (status, body bytes)."""
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"Authorization": f"Bearer {token}"} if token else {})
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=timeout_s) as reply:
            return reply.status, reply.read()
    except urllib.error.HTTPError as error:
        return error.code, error.read()


def start_process(command, **options):
    process = subprocess.Popen(list(map(str, command)), **options)
    CLEANUP.callback(kill_process, process)
    return process


def kill_process(process):
    process.kill()
    process.wait()


class Cluster:
    """`cluster up` writes the directory. Each node then runs as a child process, with the index id - 1."""

    def __init__(self, root, shard_count=3, base_port=21000, name="cluster", binary=None):
        self.root, self.directory, self.binary = root, root / name, binary or BINARY
        launcher = start_process(
            [self.binary, "cluster", "up", "--dir", self.directory, "--base-port", base_port, "--shards", shard_count],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        try:
            wait_until((self.directory / "cluster.json").exists, 60, "cluster.json")
            self.nodes = json.loads((self.directory / "cluster.json").read_text())["nodes"]
        finally:
            launcher.terminate()
            launcher.wait(60)
        self.processes, self.environment, self.prefixes = {}, {}, {}
        self.service_token = (self.directory / "service.token").read_text().strip()

    def get_node_directory(self, index):
        return self.directory / "nodes" / str(index + 1)

    def set_options(self, **options):
        for index in range(3):
            path = self.get_node_directory(index) / "node.toml"
            text = path.read_text()
            for name, value in options.items():
                text = re.sub(f"(?m)^{name} = .*$", f"{name} = {value}", text)
            path.write_text(text)

    def add_webhook(self, kind, url, extra_lines=""):
        secret_file = self.root / "webhook.secret"
        secret_file.write_text("whsec_" + base64.b64encode(b"0123456789abcdefghijklmnopqrstuv").decode())
        for index in range(3):
            with open(self.get_node_directory(index) / "node.toml", "a") as file:
                file.write(f'\n[webhooks.{kind}]\nurl = "{url}"\nsecret_file = "{secret_file}"\n{extra_lines}\n')

    def check_configuration(self):
        return try_cli("server", "--config", self.get_node_directory(0) / "node.toml", "--check")

    def start_node(self, index):
        directory = self.get_node_directory(index)
        with open(directory / "node.log", "a") as log:
            command = [*self.prefixes.get(index, ()), self.binary, "server", "--config", directory / "node.toml"]
            self.processes[index] = start_process(
                command, env={**BASE_ENVIRONMENT, **self.environment}, stdout=log, stderr=log
            )

    def kill_node(self, index):
        kill_process(self.processes.pop(index))

    def start(self):
        for index in range(3):
            self.start_node(index)
        self.wait_until_healthy()
        return self

    def is_healthy(self):
        status = self.try_run("cluster", "status")[1]
        return status.get("healthy") and status.get("leaders_settled", True)

    def wait_until_healthy(self):
        wait_until(self.is_healthy, 90, "a healthy cluster")

    def restart_with_empty_disks(self):
        for index in list(self.processes):
            self.processes[index].send_signal(signal.SIGSTOP)
        for index in list(self.processes):
            self.kill_node(index)
        for node in self.nodes:
            shutil.rmtree(node["data_dir"])
        self.start()

    def read_log(self, index):
        return (self.get_node_directory(index) / "node.log").read_text()

    def try_run(self, *arguments, **options):
        return try_cli(*arguments, "--cluster", self.directory, binary=self.binary, **options)

    def run(self, *arguments, **options):
        return require_success(self.try_run(*arguments, **options))

    def create_household(self):
        budgets = self.root / "budgets.json"
        budgets.write_text(json.dumps([{"name": "weekly", "limit": 100000, "currency": "EUR", "period": "week"}]))
        return self.run("household", "create", "--name", "example", "--budgets", budgets)["household"]

    def get_leader_index(self, household):
        return self.run("household", "inspect", "--household", household)["leader"] - 1

    def try_call(self, household, operation, node_index=0, request_timeout_s=60, **parameters):
        url = f"http://{self.nodes[node_index]['http_address']}/v1/households/{household}/{operation}"
        status, body = send_request(url, self.service_token, parameters, request_timeout_s)
        return status, json.loads(body)

    def call(self, household, operation, **parameters):
        """Retries after status 503."""
        for _ in range(30):
            status, document = self.try_call(household, operation, **parameters)
            if status != 503:
                break
            time.sleep(0.3)
        if status != 200:
            raise SetupError(f"{operation} returned status {status}: {document}")
        return document

    def get_values(self, household, key):
        return [version.get("value") for version in self.call(household, "get", key=key)["versions"]]

    def submit_webhook(self, household, request_id, kind, amount=100, **fields):
        action = {
            "request_id": request_id,
            "kind": kind,
            "executor": "cloud",
            "spend": {"budget": "weekly", "amount": amount},
            **fields,
        }
        return self.call(household, "action/submit", action=action)

    def poll_outcome(self, household, request_id, timeout_s):
        def get_outcome():
            outcome = self.call(household, "action/status", request_id=request_id).get("outcome")
            return outcome if outcome != "pending" else None

        return poll_until(get_outcome, timeout_s)

    def get_metric(self, index, name):
        text = send_request(f"http://{self.nodes[index]['http_address']}/metrics")[1].decode()
        return float(re.search(rf"(?m)^homestate_{name}\S* (\S+)", text).group(1))

    def get_archive_lag_ms(self):
        return max(self.get_metric(index, "archive_lag_milliseconds") for index in self.processes)

    def poll_archive(self, timeout_s):
        """Reports whether every node's archive includes the time of the call within timeout_s."""
        start = time.monotonic()
        return poll_until(lambda: (time.monotonic() - start) * 1000 > self.get_archive_lag_ms() + 300, timeout_s)

    def create_invite(self, household):
        return self.run("household", "invite", "--household", household, "--member", "kim", "--role", "owner")["invite"]

    def join_device(self, household, name):
        device = Device(self.root, name, self.binary)
        device.run("join", "--name", name, self.create_invite(household))
        device.run("sync")
        return device


class Device:
    def __init__(self, root, name, binary=None):
        self.directory, self.binary = root / name, binary or BINARY
        self.environment = {"XDG_STATE_HOME": str(root / f"{name}-state")}

    def try_run(self, *arguments, **options):
        return try_cli(*arguments, "--dir", self.directory, environment=self.environment, binary=self.binary, **options)

    def run(self, *arguments, **options):
        return require_success(self.try_run(*arguments, **options))

    def start_daemon(self, *arguments):
        manifest = self.directory / "daemon.json"
        manifest.unlink(missing_ok=True)
        self.daemon = start_process(
            [self.binary, "serve", "--dir", self.directory, *arguments],
            env={**BASE_ENVIRONMENT, **self.environment},
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        wait_until(manifest.exists, 30, "daemon.json")
        self.endpoint = json.loads(manifest.read_text())

    def try_call(self, operation, request_timeout_s=60, **parameters):
        url = f"http://{self.endpoint['http_address']}/v1/{operation}"
        status, body = send_request(url, self.endpoint["token"], parameters, request_timeout_s)
        return status, json.loads(body)


class QuietServer(http.server.ThreadingHTTPServer):
    request_queue_size = 1024

    def handle_error(self, *_):
        pass


class QuietHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass


def start_http_server(handler, address=("127.0.0.1", 0), tls_context=None):
    server = QuietServer(address, handler)
    if tls_context:
        server.socket = tls_context.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server.server_address[1]


def build_response(body=b"{}", status=200, headers=""):
    return f"HTTP/1.1 {status} X\r\nContent-Length: {len(body)}\r\n{headers}\r\n".encode() + body


class WebhookTarget:
    """respond(request) returns the raw bytes of the response."""

    def __init__(self, respond=lambda request: build_response(), **options):
        self.requests = requests = []

        class Handler(QuietHandler):
            def do_POST(self):
                body = self.rfile.read(int(self.headers["Content-Length"]))
                request = {"path": self.path, "headers": self.headers, "body": body, **json.loads(body)["data"]}
                requests.append(request)
                self.wfile.write(respond(request))
                self.close_connection = True

        self.port = start_http_server(Handler, **options)

    def count_requests(self, request_id):
        return sum(request["request_id"] == request_id for request in self.requests)


class Link:
    """A bandwidth limit that all connections share. bytes_per_second is None without a limit."""

    def __init__(self):
        self.bytes_per_second, self.free_time, self.byte_count, self.lock = None, 0, 0, threading.Lock()

    def transfer_bytes(self, byte_count):
        with self.lock:
            self.byte_count += byte_count
            if not self.bytes_per_second:
                return
            end_time = self.free_time = max(self.free_time, time.monotonic()) + byte_count / self.bytes_per_second
        time.sleep(max(0, end_time - time.monotonic()))


class S3Server:
    """One bucket with conditional writes. select_fault(method, key) returns None or (phase, status), where phase is
    "before" or "after" the request's effect, and the status 0 closes the connection."""

    CHUNK_BYTES = 16 << 10

    def __init__(self):
        self.objects, self.lock, self.link = {}, threading.Lock(), Link()
        self.page_size, self.select_fault = 1000, lambda method, key: None
        server = self

        class Handler(QuietHandler):
            def serve_request(self):
                url = urllib.parse.urlsplit(self.path)
                key = urllib.parse.unquote(url.path).lstrip("/").partition("/")[2]
                body, length = bytearray(), int(self.headers.get("Content-Length", 0))
                while len(body) < length:
                    if not (chunk := self.rfile.read(min(server.CHUNK_BYTES, length - len(body)))):
                        raise ConnectionError
                    server.link.transfer_bytes(len(chunk))
                    body += chunk
                query = dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True))
                phase, fault_status = server.select_fault(self.command, key or query.get("prefix", "")) or (None, None)
                if phase != "before":
                    with server.lock:
                        status, headers, reply = server.apply_request(
                            self.command, key, query, self.headers, bytes(body)
                        )
                if fault_status == 0:
                    raise ConnectionError
                if phase:
                    status, headers, reply = fault_status, {}, b"<Error><Code>Injected</Code></Error>"
                self.send_response(status)
                for name, value in {**headers, "Content-Length": len(reply)}.items():
                    self.send_header(name, value)
                self.end_headers()
                for offset in range(0, 0 if self.command == "HEAD" else len(reply), server.CHUNK_BYTES):
                    chunk = reply[offset : offset + server.CHUNK_BYTES]
                    server.link.transfer_bytes(len(chunk))
                    self.wfile.write(chunk)

            do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve_request

        self.port = start_http_server(Handler)
        self.environment = {
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "test",
            "AWS_REGION": "us-east-1",
            "AWS_ENDPOINT": f"http://127.0.0.1:{self.port}",
            "AWS_ALLOW_HTTP": "true",
        }

    def apply_request(self, method, key, query, headers, body):
        if method == "PUT":
            if headers.get("If-None-Match") == "*" and key in self.objects:
                return 412, {}, b""
            self.objects[key] = (body, f'"{hashlib.md5(body).hexdigest()}"')
            return 200, {"ETag": self.objects[key][1]}, b""
        if method == "DELETE":
            self.objects.pop(key, None)
            return 204, {}, b""
        if method == "POST":
            names = re.findall("<Key>(.*?)</Key>", body.decode())
            for name in names:
                self.objects.pop(unescape(name), None)
            deleted = "".join(f"<Deleted><Key>{name}</Key></Deleted>" for name in names)
            return 200, {}, f"<DeleteResult>{deleted}</DeleteResult>".encode()
        if "list-type" in query:
            return 200, {}, self.list_objects(query).encode()
        if key not in self.objects:
            return 404, {}, b""
        data, entity_tag = self.objects[key]
        reply_headers = {"ETag": entity_tag, "Last-Modified": "Fri, 01 Jan 2027 00:00:00 GMT"}
        if match := re.match(r"bytes=(\d+)-(\d*)", headers.get("Range", "")):
            start, end = int(match[1]), int(match[2] or len(data) - 1)
            return 206, {**reply_headers, "Content-Range": f"bytes {start}-{end}/{len(data)}"}, data[start : end + 1]
        return 200, reply_headers, data

    def list_objects(self, query):
        prefix, entries = query.get("prefix", ""), {}
        for key, (data, entity_tag) in self.objects.items():
            if not key.startswith(prefix):
                continue
            if query.get("delimiter") and "/" in key[len(prefix) :]:
                name = key[: key.index("/", len(prefix)) + 1]
                entries[name] = f"<CommonPrefixes><Prefix>{escape(name)}</Prefix></CommonPrefixes>"
            else:
                entries[key] = (
                    f"<Contents><Key>{escape(key)}</Key><Size>{len(data)}</Size><ETag>{entity_tag}</ETag>"
                    "<LastModified>2027-01-01T00:00:00.000Z</LastModified></Contents>"
                )
        after = query.get("continuation-token") or query.get("start-after", "")
        names = sorted(name for name in entries if name > after)
        page = names[: self.page_size]
        token = f"<NextContinuationToken>{escape(page[-1])}</NextContinuationToken>" if page != names else ""
        return f"<ListBucketResult>{''.join(entries[name] for name in page)}{token}</ListBucketResult>"


def generate_text(byte_count):
    return base64.b64encode(os.urandom(byte_count * 3 // 4)).decode()


BAD_SECTOR_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <fcntl.h>
#include <unistd.h>
#define NEXT(name) ((__typeof__(&name)) dlsym(RTLD_NEXT, #name))
/* The target of the symlink $BAD_SECTOR_LINK is "INODE OFFSET TIME_NS". A file created after TIME_NS is intact. */
static long long find_sector(int descriptor) {
    char text[96] = {0};
    long long inode, offset, time_ns;
    struct statx status;
    int saved_errno = errno;
    int is_bad = readlink(getenv("BAD_SECTOR_LINK"), text, 95) > 0
        && sscanf(text, "%lld %lld %lld", &inode, &offset, &time_ns) == 3
        && statx(descriptor, "", AT_EMPTY_PATH, STATX_ALL, &status) == 0 && S_ISREG(status.stx_mode)
        && status.stx_ino == inode && status.stx_size > offset
        && status.stx_btime.tv_sec * 1000000000LL + status.stx_btime.tv_nsec <= time_ns;
    errno = saved_errno;
    return is_bad ? offset : -1;
}
static int is_unreadable(int descriptor, off_t offset, size_t length) {
    long long sector = find_sector(descriptor);
    if (sector < 0) return 0;
    if (offset < 0) offset = lseek(descriptor, 0, SEEK_CUR);
    if (offset >= sector + 4096 || offset + (long long) length <= sector) return 0;
    errno = EIO;
    return 1;
}
ssize_t read(int descriptor, void *buffer, size_t length) {
    return is_unreadable(descriptor, -1, length) ? -1 : NEXT(read)(descriptor, buffer, length);
}
ssize_t pread(int descriptor, void *buffer, size_t length, off_t offset) {
    return is_unreadable(descriptor, offset, length) ? -1 : NEXT(pread)(descriptor, buffer, length, offset);
}
ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    return pread(descriptor, buffer, length, offset);
}
ssize_t preadv2(int descriptor, const struct iovec *parts, int count, off_t offset, int flags) {
    return is_unreadable(descriptor, offset, parts->iov_len)
        ? -1 : NEXT(preadv2)(descriptor, parts, count, offset, flags);
}
/* As on a disk, a write of the whole sector makes it readable again. */
ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t offset) {
    long long sector = find_sector(descriptor);
    if (sector >= offset && sector + 4096 <= offset + (long long) length) unlink(getenv("BAD_SECTOR_LINK"));
    return NEXT(pwrite64)(descriptor, buffer, length, offset);
}
"""


class BadSector:
    """Makes each read of 4 KiB of one file fail with EIO, in the processes that have `environment`. Needs `cc`."""

    def __init__(self, root):
        library, self.link = root / "bad_sector.so", root / "bad_sector"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-", "-ldl"],
            input=BAD_SECTOR_SOURCE,
            text=True,
            check=True,
        )
        self.environment = {"LD_PRELOAD": str(library), "BAD_SECTOR_LINK": str(self.link)}

    def damage_file(self, path, offset):
        self.link.symlink_to(f"{path.stat().st_ino} {offset - offset % 4096} {time.time_ns()}")

    def end_fault(self):
        self.link.unlink(missing_ok=True)
