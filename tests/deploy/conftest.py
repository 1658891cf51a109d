from collections.abc import Iterator
from pathlib import Path

import pytest
from deployment import Deployment


@pytest.fixture
def deployment(tmp_path: Path) -> Iterator[Deployment]:
    deployment = Deployment(tmp_path)
    yield deployment
    for name in list(deployment.processes):
        deployment.kill_process(name)
