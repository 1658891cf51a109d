"""A consumer that mirrors a replica from its change feed."""

import time
import urllib.parse

from ...record import Json, get_time
from ...values import summarize_item
from .client import Client, Read


class Mirror:
    def __init__(self, client: Client) -> None:
        self.client = client
        self.prefix = "once/" if client.replica.is_leaf else client.random.choice(["", "once/"])
        self.items: Json = {}
        # None until the prefix is listed, and after a reset.
        self.cursor: str | None = None

    def list_prefix(self) -> None:
        if read := self.client.fetch_items("list", self.prefix):
            self.items = {key: sorted(read.get_versions(key)) for key in read.event["items"]}
            self.cursor = read.token

    def build_query(self) -> Json:
        return {"prefix": self.prefix, "after": self.cursor, "limit": self.client.random.choice([3, 50, 1000, 1000])}

    def poll_page(self) -> bool:
        """Returns whether the feed has no further change."""
        status, page = self.client.call_api("changes", self.build_query())
        if status != 200:
            return False
        self.items |= {item["key"]: summarize_item(item) for item in page["items"]}
        self.cursor = None if page["reset"] else page["cursor"]
        return not page["reset"] and not page["has_more"]

    def read_stream(self) -> bool:
        """Returns whether the feed had no further change at the last checkpoint."""
        path, deadline = f"changes/stream?{urllib.parse.urlencode(self.build_query())}", get_time() + 1.5
        is_drained = False
        for name, event_id, data in self.client.replica.get_endpoint().iterate_events(path, 1):
            if name == "item":
                self.items[data["key"]] = summarize_item(data)
            elif name == "reset":
                self.cursor = None
                return False
            elif name == "checkpoint":
                self.cursor, is_drained = event_id, not data["has_more"]
                if get_time() > deadline:
                    break
        return is_drained


def follow_changes(client: Client) -> None:
    """Records the final mirror, and for some listings the keys that the drained feed has not delivered."""
    mirror = Mirror(client)
    sample: Read | None = None
    while not client.replica.is_retired:
        is_last_poll = client.household.is_settled
        if mirror.cursor is None:
            mirror.list_prefix()
            sample = None
            continue
        if not sample and client.random.random() < 0.1:
            sample = client.fetch_items("list", f"once/{client.random.randrange(16):x}")
        is_drained = mirror.poll_page() if is_last_poll or client.random.random() < 0.8 else mirror.read_stream()
        if is_drained and sample:
            missing_keys = [key for key in sample.event.pop("items") if key not in mirror.items]
            client.record_event("mirror_sample", sample.event, missing_keys=missing_keys)
            sample = None
        if is_drained and is_last_poll:
            items = {key: versions for key, versions in mirror.items.items() if versions}
            client.record_event("mirror", client.begin_event(prefix=mirror.prefix, items=items))
            return
        time.sleep(0.2 if is_drained else 0.005)
