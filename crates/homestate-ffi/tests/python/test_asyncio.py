import asyncio
import functools
import threading
from collections.abc import AsyncIterator, Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest

import homestate
from homestate import Action, AsyncDevice, Device, Effect, EffectFailed, Executor, Outcome


def build_action(request_id: str) -> Action:
    return Action(request_id, "call", executor=Executor.DEVICE)


@pytest.mark.parametrize("name", ["Device", "Plan", "Scope"])
def test_each_blocking_method_has_a_counterpart(name: str) -> None:
    methods = {method for method in vars(getattr(homestate, name)) if not method.startswith("_")}
    assert methods - set(vars(getattr(homestate, f"Async{name}"))) == set()


def test_items_plans_and_watches(create_invite: Callable[..., str]) -> None:
    async def run_test() -> None:
        async with await AsyncDevice.join("laptop", "laptop", create_invite()) as device:
            changes = device.watch("rule/")
            async with device.begin_transaction() as transaction:
                transaction.put("rule/seat", "aisle")
            with pytest.raises(KeyError):
                async with device.begin_transaction() as transaction:
                    transaction.put("rule/meal", "fish")
                    raise KeyError
            assert (await anext(changes)).text == "aisle"
            assert [item.key async for item in device.iterate_items()] == ["rule/seat"]
            with pytest.raises(asyncio.TimeoutError):
                await asyncio.wait_for(anext(changes), 0.01)

            plan = device.begin_plan()
            await plan.list("rule/")
            await device.delete("rule/seat")
            assert (await plan.submit_action(Action("trip", "book"))).changed_keys == ["rule/seat"]
            await device.create_scope("gifts", ["owner"])
            gifts = await device.open_scope("gifts")
            await gifts.put("idea", "scarf")
            assert (await gifts.get("idea")).text == "scarf"
            with pytest.raises(homestate.InvalidInputError):
                await device.get("")

    asyncio.run(run_test())


def test_a_watch_continues_after_a_cancelled_step(create_invite: Callable[..., str]) -> None:
    async def run_test() -> None:
        async with await AsyncDevice.join("laptop", "laptop", create_invite()) as device:
            changes = device.watch("rule/")
            for index in range(3):
                with pytest.raises(asyncio.TimeoutError):
                    await asyncio.wait_for(anext(changes), 0.01)
                await device.put(f"rule/{index}", "any")
                assert (await anext(changes)).key == f"rule/{index}"

    asyncio.run(run_test())


def test_a_call_that_is_cancelled_before_its_thread_starts_still_runs(create_invite: Callable[..., str]) -> None:
    async def run_test() -> None:
        with Device.join("laptop", "laptop", create_invite()) as blocking, ThreadPoolExecutor(1) as executor:
            device, is_released = AsyncDevice(blocking, executor), threading.Event()
            executor.submit(is_released.wait)
            put = asyncio.ensure_future(device.put("seat", "aisle"))
            await asyncio.sleep(0)
            put.cancel()
            await asyncio.wait([put])
            is_released.set()
            assert (await device.get("seat")).text == "aisle"

    asyncio.run(run_test())


def test_concurrent_handlers_share_the_applications_loop(create_invite: Callable[..., str]) -> None:
    async def run_test() -> None:
        started: list[str] = []
        have_all_started = asyncio.Event()

        async def handle_effect(effect: Effect) -> Any:
            started.append(effect.request_id)
            if len(started) == 64:
                have_all_started.set()
            await have_all_started.wait()
            await device.put(effect.request_id, "done")
            if effect.request_id == "0":
                raise EffectFailed("declined")

        async with await AsyncDevice.join("laptop", "laptop", create_invite()) as device:
            await device.set_effect_handler(handle_effect)
            submissions = [device.submit_action(build_action(str(index)), timeout_s=300) for index in range(64)]
            outcomes = [status.outcome for status in await asyncio.gather(*submissions)]
            assert outcomes == [Outcome.FAILED] + [Outcome.SUCCEEDED] * 63
            assert len(await device.list()) == len(started) == 64

    asyncio.run(run_test())


def test_an_effect_that_its_loop_cancels_is_unknown(create_invite: Callable[..., str]) -> None:
    async def start_effect() -> AsyncDevice:
        has_started = asyncio.Event()

        async def handle_effect(_effect: Effect) -> None:
            has_started.set()
            await asyncio.Event().wait()

        device = await AsyncDevice.join("laptop", "laptop", create_invite())
        await device.set_effect_handler(handle_effect)
        submission = asyncio.ensure_future(device.submit_action(build_action("cancelled"), timeout_s=300))
        await has_started.wait()
        submission.cancel()
        return device

    device = asyncio.run(start_effect())
    assert asyncio.run(device.submit_action(build_action("later"), timeout_s=300)).outcome == Outcome.NOT_RUN
    asyncio.run(device.close())
    with Device("laptop") as reopened:
        assert reopened.get_action_status("cancelled").outcome == Outcome.UNKNOWN


def test_a_cancelled_read_is_no_read(create_invite: Callable[..., str], phone: Device) -> None:
    async def cancel_call(call: Coroutine[Any, Any, Any], device: AsyncDevice) -> None:
        task = asyncio.create_task(call)
        await asyncio.sleep(0)
        task.cancel()
        # The device's only thread first finishes the cancelled call.
        await device.get_status()
        assert task.cancelled()

    async def take_item(items: AsyncIterator[homestate.Item]) -> homestate.Item:
        return await anext(items)

    async def run_test() -> None:
        async with await AsyncDevice.join("laptop", "laptop", create_invite()) as device:
            device._executor = ThreadPoolExecutor(1)
            await device.set_policy({"kinds": {"book": {"required_reads": ["rule/"]}}})
            for key in ("get", "list", "iterate", "watch", "call"):
                changes = device.watch(await device.list(key))
                phone.put(key, "unseen")
                phone.sync()
                await device.sync()
                read = {
                    "get": functools.partial(device.get, key),
                    "list": functools.partial(device.list, key),
                    "iterate": functools.partial(take_item, device.iterate_items(key)),
                    "watch": functools.partial(take_item, changes),
                    "call": functools.partial(device.call, "get", {"key": key}),
                }[key]
                await cancel_call(read(), device)
                await device.put(key, "edited")
                assert (await device.get(key)).conflict, key
                await device.put(key, "resolved")
                assert (await device.get(key)).text == "resolved"

            plan = device.begin_plan()
            await cancel_call(plan.list("rule/"), device)
            assert (await plan.submit_action(Action("trip", "book"))).reason == "missing_read"

    asyncio.run(run_test())
