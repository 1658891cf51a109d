"""A consumer of the cloud's event feed."""

import time

from ...record import Json, get_time, group_events
from ..runner import Runner

# The request id of each household's last action.
LAST_REQUEST_ID = "last:0"


class EventFeedConsumer:
    def __init__(self, runner: Runner) -> None:
        self.runner = runner
        self.cursor: str | None = None
        self.finished_households: set[str] = set()

    def poll_page(self) -> None:
        body: Json = {"wait_s": 0.5, "limit": 200} | ({"after": self.cursor} if self.cursor else {})
        endpoint = self.runner.get_node_endpoint("/v1", self.runner.read_token("service"))
        status, page = endpoint.send_request("events", body)
        if status != 200:
            time.sleep(0.1)
            return
        if page["reset"] or not self.cursor:
            self.runner.record_event("feed_start", is_reset=page["reset"], end=get_time())
        self.cursor = page["cursor"]
        action_events = [event for event in page["events"] if event["type"] != "household.changed"]
        for household_id, events in group_events(action_events, "household").items():
            self.runner.record_event("feed_page", household=household_id, events=events)
            if any(event["request_id"] == LAST_REQUEST_ID for event in events):
                self.finished_households.add(household_id)

    def follow_events(self) -> None:
        while not self.runner.is_closed:
            if self.runner.shared.is_service_paused.value:
                time.sleep(0.1)
            else:
                self.poll_page()
