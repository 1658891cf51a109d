"""The background work of an application on a device: syncs, and the effect stream."""

import time

from ...record import Json
from ...scenario import get_mode_outcome
from ...values import decode_value
from ..replicas import Device
from ..transport import NO_RESPONSE
from .client import Client


def run_syncs(client: Client, device: Device) -> None:
    """Syncs with short timeouts, with the cloud or with a peer."""
    while not client.household.is_settled and not device.is_retired:
        time.sleep(client.random.uniform(0.3, 3))
        body: Json = {"timeout_s": client.random.choice([0.05, 0.3, 1.5])}
        peer = client.random.choice(client.household.devices[:4])
        if client.random.random() < (0.35 if device.slot % 2 else 0.08) and peer is not device and peer.daemon:
            body["peer"] = peer.peer_address
        if not device.is_isolated:
            event = client.begin_event(is_peer="peer" in body)
            status, result = device.call_api("sync", body)
            client.record_event(
                "sync", event, is_complete=status == 200 and result["complete"], lost=result.get("lost")
            )


def handle_effects(client: Client, device: Device) -> None:
    while not client.household.is_settled and not device.is_retired:
        for name, _, effect in device.get_endpoint().iterate_events("effect/stream", 900):
            if name != "effect":
                continue
            payload = effect["action"]["payload"] or {}
            outcome = get_mode_outcome(payload.get("mode"))
            client.household.runner.record_event(
                "effect",
                request_id=effect["action"]["request_id"],
                executor="device",
                outcome=outcome,
                charged=None,
                payload_id=decode_value(payload.get("text")),
            )
            body = {"effect_id": effect["effect_id"], "outcome": outcome}
            for _ in range(3):
                if device.call_api("effect/finish", body, 20)[0] != NO_RESPONSE:
                    break
        time.sleep(0.05)
