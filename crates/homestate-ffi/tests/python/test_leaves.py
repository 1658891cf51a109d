"""A device that stores only its subscription."""

from collections.abc import Callable

import pytest

import homestate


def test_leaf_reads_a_prefix_only_once_it_is_subscribed(
    laptop: homestate.Device, create_invite: Callable[..., str]
) -> None:
    laptop.put("rule/seat", "aisle")
    laptop.put("note/diary", "long")
    laptop.sync()
    with homestate.Device.join("watch", "watch", create_invite(), prefixes=["rule/"]) as watch:
        watch.sync()
        assert [item.key for item in watch.list("rule/")] == ["rule/seat"]
        with pytest.raises(homestate.InvalidInputError):
            watch.get("note/diary")
        assert watch.call("scope/subscribe", {"prefix": "note/"})["prefixes"] == ["note/", "rule/"]
        watch.sync()
        assert [item.key for item in watch.list("note/")] == ["note/diary"]
