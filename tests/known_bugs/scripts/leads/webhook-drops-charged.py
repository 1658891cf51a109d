"""A webhook's valid `charged` is ignored if its `result` has a lone surrogate or a Latin-1 byte.

The control answers with an ASCII result.
"""

import http.server
import threading

from common import IS_CONTROL, WEBHOOK_PORT, Cluster, WebhookTarget, check_equal, run_script, wait_until

RESULTS = [b"cafe"] if IS_CONTROL else [b"\\ud83d", b"caf\xe9"]


class Handler(http.server.BaseHTTPRequestHandler):
    results = iter(RESULTS)

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        body = b'{"charged": 500, "result": "%s"}' % next(self.results)
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))


def run_scenario(root):
    server = http.server.ThreadingHTTPServer(("127.0.0.1", WEBHOOK_PORT), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    cluster = Cluster(root, node_count=1, webhook_target=WebhookTarget(is_listening=False))
    household = cluster.create_household()
    laptop = cluster.join_device(household, "laptop")
    laptop.run("budget", "set", "weekly", "--limit", 10_000, "--currency", "EUR", "--period", "week")

    def run_action(request_id):
        def get_status():
            return cluster.call_service(household, "action/status", request_id=request_id)

        spend = {"budget": "weekly", "amount": 10}
        action = {"request_id": request_id, "kind": "book", "executor": "cloud", "spend": spend}
        cluster.call_service(household, "action/submit", action=action)
        wait_until(lambda: get_status()["outcome"], 60, "an outcome")
        return get_status()

    statuses = [run_action(str(index)) for index in range(len(RESULTS))]
    charges = [status["charged"] for status in statuses if status["outcome"] == "succeeded"]
    check_equal(charges, [500] * len(charges), "the charges of the succeeded actions")


run_script(run_scenario)
