"""Runs the example assistant and an agent on the official MCP client."""

import asyncio
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

from mcp import ClientSession, StdioServerParameters
from mcp.client.stdio import stdio_client

import homestate

REPOSITORY = Path(__file__).parents[4]


def test_example_assistant_is_refused_then_books_once_and_is_refunded() -> None:
    command = [sys.executable, REPOSITORY / "examples/assistant/main.py", os.environ["HOMESTATE_CLUSTER"]]
    output = subprocess.check_output(command, text=True)
    for expected in [
        "REFUSED stale_read ['rule/travel/no-red-eye']",
        "has booked ['XY456']",
        "42000 spent",
        "5000 spent",
    ]:
        assert expected in output


def test_official_mcp_client_is_told_what_changed(laptop: homestate.Device, phone: homestate.Device) -> None:
    laptop.close()

    async def run_agent() -> Any:
        server = StdioServerParameters(command="homestate", args=["mcp", "--dir", "laptop"], env=dict(os.environ))
        async with stdio_client(server) as streams, ClientSession(*streams) as session:
            await session.initialize()
            assert {"explain_action", "submit_action"} <= {tool.name for tool in (await session.list_tools()).tools}
            await session.call_tool("recall", {"prefix": "rule/"})
            phone.put("rule/no-red-eye", "true")
            phone.sync()
            return (await session.call_tool("submit_action", {"request_id": "1", "kind": "book"})).structured_content

    refusal = asyncio.run(run_agent())
    assert (refusal["changed_keys"], refusal["recall"]) == (["rule/no-red-eye"], [{"prefix": "rule/"}])
