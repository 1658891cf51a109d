"""Needs `homestate` on PATH, the installed wheel, and a running cluster in HOMESTATE_CLUSTER."""

import json
import os
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest

import homestate


def run_admin_command(*arguments: str) -> Any:
    command = ["homestate", "household", *arguments, "--cluster", os.environ["HOMESTATE_CLUSTER"], "--json"]
    return json.loads(subprocess.check_output(command))


@pytest.fixture(autouse=True)
def isolate_state(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def create_invite() -> Callable[..., str]:
    household = run_admin_command("create", "--name", "test")["household"]
    command = ["invite", "--household", household]
    return lambda role="owner": run_admin_command(*command, "--member", role, "--role", role)["invite"]


@pytest.fixture
def laptop(create_invite: Callable[..., str]) -> Iterator[homestate.Device]:
    with homestate.Device.join("laptop", "laptop", create_invite()) as device:
        yield device


@pytest.fixture
def phone(create_invite: Callable[..., str]) -> Iterator[homestate.Device]:
    with homestate.Device.join("phone", "phone", create_invite("member")) as device:
        yield device
