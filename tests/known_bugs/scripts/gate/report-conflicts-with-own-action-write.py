# Known issue, rank 2: A caller's action commits ahead of a long download. Until that ends, the caller's put, delete,
# report or local commit of the same key conflicts with the action's write.
"""A named caller's action commits ahead of a long download. The caller's report then writes the same key, and conflicts
with the action's write.

In the control the download ends before the report.
"""

import base64
import json
import random
import time
import urllib.request

from common import IS_CONTROL, ConnectProxy, require, run_scenario, wait_until


class SlowDownloadProxy(ConnectProxy):
    download_bytes_per_s = 20_000

    def copy_bytes(self, source, destination, is_upload):
        if is_upload:
            return super().copy_bytes(source, destination, is_upload)
        try:
            while data := source.recv(4096):
                destination.sendall(data)
                time.sleep(len(data) / self.download_bytes_per_s)
        except OSError:
            pass
        return destination.close()


def call_as_caller(device, operation, **parameters):
    headers = {"Authorization": f"Bearer {device.daemon['token']}", "Homestate-Caller": "planner"}
    url = f"http://{device.daemon['http_address']}/v1/{operation}"
    request = urllib.request.Request(url, json.dumps(parameters).encode(), headers)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=120) as reply:
        return json.load(reply)


def report_before_download(cluster):
    cluster.start_nodes()
    cluster.create_household()
    phone, proxy, generator = cluster.join_device("phone"), SlowDownloadProxy(), random.Random(1)
    for index in range(80):
        value = base64.b64encode(generator.randbytes(100_000)).decode()
        cluster.call_service("put", key=f"photo/{index}", value_base64=value)
    phone.environment["HOMESTATE_PROXY"] = proxy.url
    phone.start_daemon()
    action = {"request_id": "trip", "kind": "book", "writes": [{"key": "trip/17", "value": "booking"}]}
    wait_until(lambda: call_as_caller(phone, "action/submit", action=action)["state"] == "committed", 90, "the commit")
    if IS_CONTROL:
        proxy.download_bytes_per_s = 10**9
        phone.call_daemon("sync")
    is_downloaded = bool(phone.call_daemon("get", key="trip/17")["versions"])
    require(is_downloaded == IS_CONTROL, f"is_downloaded is {is_downloaded} before the report")
    report = {"outcome": "succeeded", "writes": [{"key": "trip/17", "value": "booked"}]}
    outcome = call_as_caller(phone, "action/report", request_id="trip", report=report)["outcome"]
    require(outcome == "succeeded", f"the outcome is {outcome}")
    proxy.download_bytes_per_s = 10**9
    phone.call_daemon("sync")
    values = sorted(version["value"] for version in cluster.call_service("get", key="trip/17")["versions"])
    return values == ["booked"], ["booked"], values


run_scenario(report_before_download)
