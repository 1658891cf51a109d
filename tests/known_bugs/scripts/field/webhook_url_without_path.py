"""A webhook url has a query and no path, as in https://host?code=1. --control puts a slash before the query."""

from common import IS_CONTROL, Cluster, WebhookTarget, run_test


def test(root):
    target, cluster = WebhookTarget(), Cluster(root)
    cluster.add_webhook("pay", f"http://127.0.0.1:{target.port}{'/' if IS_CONTROL else ''}?code=1")
    if cluster.check_configuration()[0] != 0:
        return not IS_CONTROL, "server --check refuses the url"
    household = cluster.start().create_household()
    cluster.submit_webhook(household, "payment-1", "pay")
    actual = (
        cluster.poll_outcome(household, "payment-1", 20),
        len(target.requests),
        cluster.call(household, "budget/show", name="weekly")["spent"],
    )
    expected = [("succeeded", 1, 100), ("not_run", 0, 0)]
    return actual in expected, f"expected (outcome, requests, spent) in {expected}; got {actual}"


run_test(test)
