"""A retried `action/report` applies its writes again once another report has followed it, and overwrites a later
write."""

from common import IS_CONTROL, get_values, require, run_test

KEY, EDITED_VALUE = "trip/17", "booked; Gisela moved it to Friday"


def test(cluster):
    phone, cloud = cluster.join_device("phone"), cluster.get_api()
    phone.run("budget", "set", "weekly", "--limit", 100000, "--currency", "EUR", "--period", "week")
    booking = {"request_id": "trip-17", "kind": "book_flight", "spend": {"budget": "weekly", "amount": 42000}}
    require(cloud.call("action/submit", action=booking)["state"] == "committed", "the booking did not commit")
    report = {"request_id": "trip-17", "report": {"outcome": "succeeded", "writes": [{"key": KEY, "value": "booked"}]}}
    cloud.call("action/report", **report)

    phone.run("sync")
    phone.run("put", KEY, EDITED_VALUE, "--replaces", phone.run("get", KEY)["token"])
    if not IS_CONTROL:
        phone.run("action", "report", "trip-17", "--outcome", "succeeded", "--charged", 39900)
    phone.run("sync")

    cloud.send_request("action/report", report)
    phone.run("sync")
    values = get_values(phone.run("get", KEY))
    if values != [EDITED_VALUE]:
        return f"expected {[EDITED_VALUE]} after the retry of an identical report; got {values}"


run_test(test)
