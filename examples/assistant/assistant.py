"""A travel assistant. It plans from the household's rules, and the gate checks that they still hold."""

import json
import uuid

from provider import Airline, SoldOutError

from homestate import Action, ActionStatus, Device, Effect, EffectFailed, Executor, Spend


class TravelAssistant:
    def __init__(self, device: Device, airline: Airline) -> None:
        self.device = device
        self.airline = airline
        device.set_effect_handler(self.run_booking)

    def book_trip(self, trip: str, *, offline: bool = False) -> ActionStatus:
        plan = self.device.begin_plan()
        rules = {item.key for item in plan.list("rule/travel/")}
        allows_red_eye = "rule/travel/no-red-eye" not in rules
        flights = [flight for flight in self.airline.flights if allows_red_eye or not flight.is_red_eye]
        flight = min(flights, key=lambda flight: flight.price)
        action = Action(
            request_id=str(uuid.uuid4()),
            kind="book_flight",
            spend=Spend("weekly", flight.price),
            # A declined booking leaves no trip behind.
            writes_on_success={f"trip/{trip}": flight.number},
            # However many plans and devices try, the trip is booked at most once.
            idempotency_key=f"trip/{trip}",
            executor=Executor.DEVICE,
            payload={"flight": flight.number},
        )
        return plan.submit_action(action, offline=offline)

    def run_booking(self, effect: Effect) -> dict[str, str]:
        try:
            return {"reference": self.airline.book_flight(effect.payload["flight"])}
        except SoldOutError as error:
            # Only this error shows that nothing was booked. Any other leaves the outcome unknown.
            raise EffectFailed(f"{error} is sold out") from error

    def cancel_trip(self, trip: str, booking: ActionStatus) -> None:
        if booking.result_json is None:
            raise ValueError(f"action {booking.request_id} has no booking reference")
        reference = json.loads(booking.result_json)["reference"]
        amount = self.airline.cancel_booking(reference)
        self.device.delete(f"trip/{trip}")
        self.device.refund_action(booking.request_id, refund_id=reference, amount=amount)
