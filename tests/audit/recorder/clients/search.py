"""Values with words, and searches for them."""

from ...values import summarize_item
from .client import Client

MEMO_PREFIX = "register/memo/"
# None is the start of another, and none occurs in a key or a value's id.
WORDS = ("apricot", "bicycle", "lantern", "harbour", "violin")


def update_memo(client: Client) -> None:
    key, word = f"{MEMO_PREFIX}{client.random.randrange(16)}", client.random.choice(WORDS)
    if read := client.read_items("get", key):
        value_id = None if client.random.random() < 0.2 else client.create_id()
        client.write_items([key], value_id, read, read.token, padding=word, word=word, observed=read.get_versions(key))


def search_memos(client: Client) -> None:
    """Searches between two listings. A key that is equal in both had that state during the search."""
    if client.replica.kind != "daemon":
        return
    word = client.random.choice(WORDS)
    event = client.begin_event(word=word)
    before = client.fetch_items("list", MEMO_PREFIX)
    status, result = client.call_api("search", {"query": word.upper(), "prefix": MEMO_PREFIX})
    after = client.fetch_items("list", MEMO_PREFIX)
    if before and status == 200 and after:
        keys = [key for key in before.event["items"] if before.get_versions(key) == after.get_versions(key)]
        hits = {item["key"]: summarize_item(item) for item in result["items"]}
        client.record_event("search", event, hits=hits, unchanged_items={key: after.get_versions(key) for key in keys})
