"""Plans a trip offline, is refused, plans again, books, and gets a refund.

homestate cluster up --dir cluster &
python examples/assistant/main.py cluster
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

from assistant import TravelAssistant
from provider import Airline

from homestate import ActionStatus, Device

POLICY = {"kinds": {"book_flight": {"consistency": "gated", "budget": "weekly", "required_reads": ["rule/travel/"]}}}


def run_household_command(cluster: str, field: str, *arguments: str) -> str:
    output = subprocess.check_output(["homestate", "household", *arguments, "--cluster", cluster, "--json"])
    return str(json.loads(output)[field])


def join_device(cluster: str, household: str, directory: Path, name: str) -> Device:
    invite = run_household_command(
        cluster, "invite", "invite", "--household", household, "--member=gisela", "--role=owner"
    )
    return Device.join(directory / name, name, invite, guard_directory=directory / "guard")


def print_status(step: str, status: ActionStatus) -> None:
    details = [status.state.name, status.reason, status.changed_keys, status.outcome and status.outcome.name]
    print(f"{step}:", *filter(None, details))


def run_story(laptop: Device, phone: Device) -> None:
    laptop.set_policy(POLICY)
    laptop.set_budget("weekly", limit=100_000, currency="EUR", period="week")
    airline = Airline()
    assistant = TravelAssistant(laptop, airline)

    held = assistant.book_trip("lisbon", offline=True)
    print_status("The offline laptop plans the cheapest flight", held)
    phone.put("rule/travel/no-red-eye", "No red-eye flights")
    phone.sync()
    print("Gisela saves a rule on her phone")
    laptop.sync()
    print_status("The laptop reconnects", laptop.get_action_status(held.request_id))

    booking = assistant.book_trip("lisbon")
    print_status("It plans again", booking)
    print("The airline has booked", [flight.number for flight in airline.bookings.values()])
    print(f"Budget: {laptop.get_budget('weekly').spent} spent")
    assistant.cancel_trip("lisbon", booking)
    print(f"After the cancellation and its refund: {laptop.get_budget('weekly').spent} spent")


def main(cluster: str) -> None:
    household = run_household_command(cluster, "household", "create", "--name", "Gisela")
    with (
        tempfile.TemporaryDirectory() as directory,
        join_device(cluster, household, Path(directory), "laptop") as laptop,
        join_device(cluster, household, Path(directory), "phone") as phone,
    ):
        run_story(laptop, phone)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(sys.argv[1])
