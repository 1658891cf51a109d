"""One response of the cloud's `list` must not show a part of a transaction, or a write without its dependency.

A device repeats one transaction on the first and the last of 40 rules, and then a pair of dependent puts. The cloud
service lists the prefix, which fits in one page. --control uses 30 rules.
"""

import threading
import time

from common import Device, run_scenario


def check_list_page(cluster, is_control):
    cluster.start()
    cluster.create_household()
    phone = Device(cluster, "phone")
    phone.start_daemon()
    keys = [f"rule/{index:02}" for index in range(30 if is_control else 40)]
    phone.call("write", writes=[{"key": key, "value": "0"} for key in keys])
    phone.call("sync")
    deadline, pages, torn_pages, acausal_pages = time.monotonic() + 40, [], [], []

    def is_running():
        return time.monotonic() < deadline and not (len(torn_pages) >= 3 and acausal_pages)

    def write_rules():
        sequence = 0
        while is_running():
            sequence += 1
            phone.try_call("write", writes=[{"key": key, "value": str(sequence)} for key in (keys[0], keys[-1])])
            # The put of keys[-2] causally depends on the put of keys[1].
            phone.try_call("put", key=keys[1], value=str(sequence))
            phone.try_call("put", key=keys[-2], value=str(sequence))

    def list_rules():
        while is_running():
            status, page = cluster.try_call("list", prefix="rule/")
            if status == 200 and not page.get("next_page"):
                values = {
                    item["key"]: max(int(version["value"]) for version in item["versions"]) for item in page["items"]
                }
                pages.append(1)
                if values[keys[0]] != values[keys[-1]]:
                    torn_pages.append({key: values[key] for key in (keys[0], keys[-1])})
                if values[keys[-2]] > values[keys[1]]:
                    acausal_pages.append({key: values[key] for key in (keys[1], keys[-2])})

    threads = [threading.Thread(target=function) for function in (write_rules, list_rules, list_rules)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    if not pages:
        raise RuntimeError("no list returned a single page")
    return (
        not torn_pages and not acausal_pages,
        "every single-page list shows whole transactions and their dependencies",
        f"of {len(pages)} pages, {len(torn_pages)} show half a transaction {torn_pages[:1]} "
        f"and {len(acausal_pages)} a put without its predecessor {acausal_pages[:1]}",
    )


run_scenario(check_list_page)
