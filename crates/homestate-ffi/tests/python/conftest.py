"""Needs `homestate` on PATH, the installed wheel, and a running cluster in HOMESTATE_CLUSTER."""

import json
import os
import subprocess

import pytest

import homestate


def run_admin_command(*arguments):
    command = ["homestate", "household", *arguments, "--cluster", os.environ["HOMESTATE_CLUSTER"], "--json"]
    return json.loads(subprocess.check_output(command))


@pytest.fixture(autouse=True)
def isolate_state(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def create_invite():
    household = run_admin_command("create", "--name", "test")["household"]
    return lambda role="owner": run_admin_command("invite", "--household", household, "--member", role, "--role", role)["invite"]


@pytest.fixture
def laptop(create_invite):
    with homestate.Device.join("laptop", "laptop", create_invite()) as device:
        yield device


@pytest.fixture
def phone(create_invite):
    with homestate.Device.join("phone", "phone", create_invite("member")) as device:
        yield device
