"""A local stand-in for an airline."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Flight:
    number: str
    departure_hour: int
    price: int

    @property
    def is_red_eye(self) -> bool:
        return self.departure_hour >= 22


class SoldOutError(Exception):
    pass


class Airline:
    CANCELLATION_FEE = 5_000

    def __init__(self) -> None:
        self.flights = [Flight("XY123", 23, 31_000), Flight("XY456", 9, 42_000)]
        self.bookings: dict[str, Flight] = {}

    def book_flight(self, number: str) -> str:
        """Returns the booking reference. Each call books another seat."""
        flight = next((flight for flight in self.flights if flight.number == number), None)
        if flight is None:
            raise SoldOutError(number)
        reference = f"REF{len(self.bookings) + 1}"
        self.bookings[reference] = flight
        return reference

    def cancel_booking(self, reference: str) -> int:
        """Returns the refunded amount."""
        return self.bookings.pop(reference).price - self.CANCELLATION_FEE
