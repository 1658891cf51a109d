import assert from "node:assert/strict";
import { type ChildProcess, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { createRequire } from "node:module";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { after, before, describe, test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";

import {
  type Action,
  DaemonClient,
  Device,
  type DeviceClient,
  EffectFailed,
  EffectResult,
  getBytes,
  getText,
} from "homestate";

import { Cluster, stopProcess, waitUntil } from "./cluster.js";

const cluster = new Cluster();
before(() => cluster.start());
after(() => cluster.stop());

function buildBooking(request_id: string): Action {
  return {
    request_id,
    kind: "book",
    spend: { budget: "weekly", amount: 100 },
    executor: "device",
    payload: { flight: request_id },
  };
}

async function joinHousehold(): Promise<{ laptop: Device; phone: Device; directory: string }> {
  const household = cluster.createHousehold();
  const [laptop, phone] = [
    await cluster.joinDevice(household, "laptop"),
    await cluster.joinDevice(household, "phone", "member"),
  ];
  await laptop.call("budget/set", { name: "weekly", limit: 1000, currency: "EUR", period: "week" });
  return { laptop, phone, directory: cluster.getDevicePath(household, "laptop") };
}

async function startDaemon(context: TestContext, directory: string): Promise<ChildProcess> {
  const daemon = spawn("homestate", ["serve", "--dir", directory], { stdio: "ignore" });
  context.after(() => stopProcess(daemon));
  await waitUntil(() => existsSync(join(directory, "daemon.json")));
  return daemon;
}

async function joinWithDaemon(context: TestContext): Promise<{ laptop: DeviceClient; phone: Device }> {
  const { laptop, phone, directory } = await joinHousehold();
  await laptop.close();
  await startDaemon(context, directory);
  return { laptop: await DaemonClient.connect(directory), phone };
}

const setups: [string, (context: TestContext) => Promise<{ laptop: DeviceClient; phone: Device }>][] = [
  ["an embedded device", joinHousehold],
  ["a daemon", joinWithDaemon],
];

for (const [name, setUp] of setups) {
  describe(name, () => {
    test("an effect and an audit have a payload's exact integers", async (context) => {
      const { laptop } = await setUp(context);
      const payload = {
        ids: [1234567890123456789n, -(2n ** 53n), 10n ** 30n, Number.MAX_SAFE_INTEGER, 0.1234567890123456],
        text: 'id ": 1234567890123456789 \\',
      };
      const payloads: unknown[] = [];
      const worker = await laptop.startEffectHandler((effect) => payloads.push(effect.payload) && effect.payload);
      const status = await laptop.submitAction({ request_id: "refund", kind: "refund", executor: "device", payload });
      await worker.stop();
      const audit = await laptop.call("action/audit", { request_id: "refund" });
      assert.deepEqual([...payloads, status.result, audit.payload], [payload, payload, payload]);
    });

    test("values are stored unchanged or refused", async (context) => {
      const { laptop } = await setUp(context);
      for (const [value, expected] of [
        ["007", "007"],
        ["", ""],
        ["\ufeff寿司 😀", "\ufeff寿司 😀"],
        [{ cups: 3 }, '{"cups":3}'],
        [false, "false"],
      ] as const) {
        await laptop.put("key", value);
        assert.equal(getText(await laptop.get("key")), expected);
      }
      const bytes = Uint8Array.from({ length: 1 << 20 }, (_, index) => index);
      await laptop.put("key", bytes);
      assert.deepEqual(getBytes(await laptop.get("key")), bytes);
      for (const value of [
        null,
        undefined,
        NaN,
        new Map(),
        { nested: bytes },
        "\ud800",
        [new Date(NaN)],
        Promise.resolve(1),
      ]) {
        await assert.rejects(laptop.put("key", value as never), { code: "invalid_input" });
      }
      await laptop.delete("key");
      assert.equal(getText(await laptop.get("key")), undefined);
      // @ts-expect-error The parameter is misspelled.
      await assert.rejects(laptop.call("budget/show", { nam: "weekly" }), { code: "invalid_input" });
    });

    test("a write keeps a version that it has not read", async (context) => {
      const { laptop, phone } = await setUp(context);
      const read = await laptop.get("seat");
      await phone.put("seat", "aisle");
      await phone.sync();
      await laptop.sync();
      const item = await laptop.get("seat");
      await assert.rejects(laptop.put("seat", "window"), { code: "conflict", item });
      await laptop.put("seat", "window", { replaces: read });
      const conflict = await laptop.get("seat");
      assert.throws(() => getText(conflict), { code: "conflict" });
      await laptop.put("seat", "both", { replaces: conflict });
      assert.equal(getText(await laptop.get("seat")), "both");
    });

    test("a client supersedes its own writes, and with overwrite another writer's", async (context) => {
      const { laptop, phone } = await setUp(context);
      await laptop.put("trip", "planned");
      await laptop.submitAction({ request_id: "book", kind: "book", writes: [{ key: "trip", value: "booked" }] });
      await laptop.put("trip", "finished");
      assert.equal(getText(await laptop.get("trip")), "finished");
      await laptop.sync();
      await phone.sync();
      await phone.put("trip", "reviewed", { overwrite: true });
      await phone.sync();
      await laptop.sync();
      await laptop.put("trip", "archived", { overwrite: true });
      assert.equal(getText(await laptop.get("trip")), "archived");
    });

    test("a plan declares every page and each hit", async (context) => {
      const { laptop, phone } = await setUp(context);
      await laptop.write(Array.from({ length: 2500 }, (_, index) => ({ key: `rule/${index}`, value: "any" })));
      await laptop.put("memory/1", "allergic to peanuts");
      const plan = laptop.beginPlan();
      assert.equal((await plan.list("rule/")).items.length, 2500);
      assert.equal((await plan.addRead(laptop.search("peanut"))).items.length, 1);
      assert.equal((await plan.submitAction({ request_id: "first", kind: "note" })).state, "committed");
      await phone.write([
        { key: "rule/z", value: "new" },
        { key: "memory/1", value: "none" },
      ]);
      await phone.sync();
      await laptop.sync();
      const group = await plan.submitGroup({ group_id: "trip", actions: [{ request_id: "second", kind: "note" }] });
      assert.deepEqual([group.state, group.actions[0]!.changed_keys.toSorted()], ["refused", ["memory/1", "rule/z"]]);
      const requestIds = [];
      for await (const status of laptop.iterateActions({ limit: 1 })) requestIds.push(status.request_id);
      assert.deepEqual(requestIds.toSorted(), ["first", "second"]);
    });

    test("each effect runs once, and its outcome settles the budget", async (context) => {
      const { laptop } = await setUp(context);
      const calls: string[] = [];
      const worker = await laptop.startEffectHandler(async ({ request_id, payload }) => {
        calls.push(request_id);
        await laptop.put(`log/${request_id}`, "started");
        if (request_id === "declined") throw new EffectFailed("the card was declined");
        if (request_id === "crashed") throw new Error("no answer");
        return request_id === "invalid" ? new EffectResult(1n, 1) : new EffectResult(payload, 70);
      });
      const statuses = [];
      for (const id of ["booked", "booked", "declined", "crashed", "invalid"])
        statuses.push(await laptop.submitAction(buildBooking(id)));
      assert.deepEqual(
        statuses.map((status) => status.outcome),
        ["succeeded", "succeeded", "failed", "unknown", "succeeded"],
      );
      assert.deepEqual(statuses[0]!.result, { flight: "booked" });
      await worker.stop();
      assert.equal((await laptop.submitAction(buildBooking("later"), { timeout_s: 1 })).state, "held");
      assert.deepEqual(calls, ["booked", "declined", "crashed", "invalid"]);
      await laptop.sync();
      assert.equal((await laptop.call("budget/show", { name: "weekly" })).spent, 171);
    });

    test("overlapping writes of a key keep the order of their calls", async (context) => {
      const { laptop } = await setUp(context);
      const keys = Array.from({ length: 100 }, (_, index) => `rule/${index}`);
      await Promise.all(
        keys.flatMap((key) => [laptop.put(key, "first"), laptop.delete(key), laptop.write([{ key, value: "last" }])]),
      );
      assert.deepEqual((await laptop.list("rule/")).items.map(getText), Array(keys.length).fill("last"));
    });

    test("actions and erasures keep their order among the writes of a key", async (context) => {
      const { laptop } = await setUp(context);
      await laptop.call("policy/set", { policy: { kinds: { note: { consistency: "local" } } } });
      const buildNote = (key: string, value: string) => ({ request_id: key, kind: "note", writes: [{ key, value }] });
      const writes = Array.from({ length: 50 }).flatMap((_, index) => [
        laptop.put(`a/${index}`, "first"),
        laptop.submitAction(buildNote(`a/${index}`, "last")),
        laptop.beginPlan().submitAction(buildNote(`b/${index}`, "first")),
        laptop.put(`b/${index}`, "last"),
      ]);
      await Promise.all(writes);
      await laptop.sync();
      await Promise.all([laptop.call("erase", { prefix: "c/" }), laptop.put("c/0", "last")]);
      assert.deepEqual((await laptop.list()).items.map(getText), Array(101).fill("last"));
    });

    test("a handler can write a key of its own action", async (context) => {
      const { laptop } = await setUp(context);
      const worker = await laptop.startEffectHandler(() => laptop.put("trip", "booked"));
      const status = await laptop.submitAction({
        ...buildBooking("trip"),
        writes: [{ key: "trip", value: "planned" }],
      });
      assert.equal(status.outcome, "succeeded");
      await worker.stop();
    });

    test("a plan's submission keeps the arguments of its call", async (context) => {
      const { laptop } = await setUp(context);
      const [plan, payload] = [laptop.beginPlan(), { to: "kim" }];
      const group = { group_id: "group", actions: [{ request_id: "grouped", kind: "mail", payload }] };
      const calls = [
        plan.get("rule"),
        plan.submitAction({ request_id: "single", kind: "mail", payload }),
        plan.submitGroup(group),
      ];
      [payload.to, group.group_id] = ["jonas", ""];
      await Promise.all(calls);
      for (const request_id of ["single", "grouped"]) {
        assert.deepEqual((await laptop.call("action/audit", { request_id })).payload, { to: "kim" });
      }
    });

    test("a generator is no success, and any thrown value is unknown", async (context) => {
      const { laptop } = await setUp(context);
      async function* generateBookings() {
        yield "booking";
      }
      await assert.rejects(laptop.startEffectHandler(generateBookings), TypeError);
      const worker = await laptop.startEffectHandler(({ request_id }) =>
        request_id === "wrapped" ? generateBookings() : Promise.reject(Object.create(null)),
      );
      for (const id of ["wrapped", "thrown"])
        assert.equal((await laptop.submitAction(buildBooking(id))).outcome, "unknown");
      await worker.stop();
    });

    test("a queued write keeps the arguments of its call", async (context) => {
      const { laptop } = await setUp(context);
      const batch = [{ key: "seat", value: "window" }];
      const writes = [laptop.put("seat", "aisle"), laptop.write(batch)];
      batch[0] = { key: "meal", value: "vegan" };
      await Promise.all(writes);
      assert.deepEqual([getText(await laptop.get("seat")), getText(await laptop.get("meal"))], ["window", undefined]);
    });

    test("an invalid charge keeps the result", async (context) => {
      const { laptop } = await setUp(context);
      const worker = await laptop.startEffectHandler(() => new EffectResult("PNR123", 19.99));
      assert.equal((await laptop.submitAction(buildBooking("trip"))).result, "PNR123");
      await worker.stop();
    });

    test("a watch resumes after a list, and ends with its signal", async (context) => {
      const { laptop } = await setUp(context);
      const [{ token }, controller, keys] = [await laptop.list("rule/"), new AbortController(), [] as string[]];
      await laptop.write(["rule/a", "rule/b", "other"].map((key) => ({ key, value: "1" })));
      for await (const page of laptop.watch("rule/", { after: token, limit: 1, signal: controller.signal })) {
        keys.push(...page.items.map((item) => item.key));
        if (keys.length === 2) await laptop.put("rule/c", "1");
        if (keys.length === 3) setImmediate(() => controller.abort());
      }
      assert.deepEqual(keys, ["rule/a", "rule/b", "rule/c"]);
    });
  });
}

test("a client follows its daemon to new ports and a new token", async (context) => {
  const { laptop, directory } = await joinHousehold();
  await laptop.close();
  const daemon = await startDaemon(context, directory);
  const client = await DaemonClient.connect(directory, { retryTimeoutMs: 0 });
  const pages = client.watch("rule/");
  await pages.next();
  await stopProcess(daemon);
  rmSync(join(directory, "http-token"));
  await startDaemon(context, directory);
  const worker = await client.startEffectHandler(() => "booked");
  await client.put("rule/seat", "aisle");
  assert.equal((await pages.next()).value.items[0].key, "rule/seat");
  assert.equal((await client.submitAction(buildBooking("trip"))).result, "booked");
  await Promise.all([pages.return(undefined), worker.stop()]);
});

for (const signal of ["SIGKILL", "SIGTERM"] as const) {
  test(`an effect handler and its outcome survive a daemon's ${signal}`, async (context) => {
    const { laptop, directory } = await joinHousehold();
    await laptop.close();
    const daemon = await startDaemon(context, directory);
    const [client, exit] = [await DaemonClient.connect(directory), once(daemon, "exit")];
    const restart = exit.then(() => startDaemon(context, directory));
    const worker = await client.startEffectHandler(async ({ request_id }) => {
      if (request_id === "first") await Promise.all([daemon.kill(signal), signal === "SIGKILL" && exit]);
      return new EffectResult(request_id, 30);
    });
    context.after(() => worker.stop());
    await client.submitAction(buildBooking("first"));
    await restart;
    await client.submitAction(buildBooking("second"));
    for (const id of ["first", "second"]) await waitUntil(async () => (await client.getActionStatus(id)).result === id);
  });
}

for (const hasDirectory of [true, false]) {
  test(`a failure is not reported while a handler outlives its daemon, hasDirectory: ${hasDirectory}`, async (context) => {
    const { laptop, directory } = await joinHousehold();
    await laptop.close();
    const daemon = await startDaemon(context, directory);
    const { http_address, token } = JSON.parse(readFileSync(join(directory, "daemon.json"), "utf8"));
    const client = hasDirectory
      ? await DaemonClient.connect(directory)
      : new DaemonClient({ url: `http://${http_address}`, token, retryTimeoutMs: 0 });
    let [isStarted, isReleased] = [false, false];
    const worker = await client.startEffectHandler(async () => {
      isStarted = true;
      await waitUntil(() => isReleased);
      throw new EffectFailed("sold out");
    });
    context.after(() => ((isReleased = true), worker.stop()));
    // The submission waits for the effect, so the daemon's stop ends it.
    const submission = client.submitAction(buildBooking("trip")).catch(() => {});
    await waitUntil(() => isStarted);
    await stopProcess(daemon);
    await startDaemon(context, directory);
    await submission;
    const reporter = await DaemonClient.connect(directory);
    const reportFailure = () => reporter.call("action/report", { request_id: "trip", report: { outcome: "failed" } });
    await assert.rejects(reportFailure(), { code: "conflict" });
    isReleased = true;
    await worker.stop();
    if (!hasDirectory) await reportFailure();
    assert.equal((await reporter.getActionStatus("trip")).outcome, "failed");
    assert.deepEqual(
      readdirSync(directory).filter((name) => name.startsWith("handler-")),
      [],
    );
  });
}

test("a client sends nothing to the port of a killed daemon", async (context) => {
  const { laptop, directory } = await joinHousehold();
  await laptop.close();
  const daemon = await startDaemon(context, directory);
  const client = await DaemonClient.connect(directory, { retryTimeoutMs: 0 });
  await Promise.all([once(daemon, "exit"), daemon.kill("SIGKILL")]);
  const server = createServer((_, response) => response.end("{}")).listen(0, "127.0.0.1");
  context.after(() => server.close());
  await once(server, "listening");
  const [path, address] = [join(directory, "daemon.json"), `127.0.0.1:${(server.address() as { port: number }).port}`];
  const endpoint = { ...JSON.parse(readFileSync(path, "utf8")), http_address: address, handler_address: address };
  writeFileSync(path, JSON.stringify(endpoint));
  await assert.rejects(DaemonClient.connect(directory), { code: "unavailable" });
  await assert.rejects(client.put("key", "value"), { code: "unavailable" });
  await assert.rejects(client.call("effect/close", { stream_id: "id" }), { code: "unavailable" });
});

test("a submission waits for an effect that outlasts its attempts", async (context) => {
  const { laptop, directory } = await joinHousehold();
  await laptop.close();
  await startDaemon(context, directory);
  const [client, sendRequest] = [await DaemonClient.connect(directory), fetch];
  const hastyClient = await DaemonClient.connect(directory, { attemptTimeoutMs: 5000, retryTimeoutMs: 0 });
  let attemptCount = 0;
  context.mock.method(globalThis, "fetch", (url: string, request: RequestInit) => {
    attemptCount += Number(url.endsWith("action/submit"));
    return sendRequest(url, request);
  });
  let isStarted = false;
  const worker = await client.startEffectHandler(() => {
    isStarted = true;
    return waitUntil(() => attemptCount >= 3);
  });
  context.after(() => worker.stop());
  const first = client.submitAction(buildBooking("slow"));
  await waitUntil(() => isStarted);
  assert.equal((await hastyClient.submitAction(buildBooking("slow"), { timeout_s: 0.1 })).outcome, "succeeded");
  await first;
});

test("an answer that arrives while the event loop is blocked is no timeout", async (context) => {
  const { laptop, directory } = await joinHousehold();
  await laptop.close();
  const daemon = await startDaemon(context, directory);
  const client = await DaemonClient.connect(directory, { attemptTimeoutMs: 5000, retryTimeoutMs: 0 });
  daemon.kill("SIGSTOP");
  const status = client.call("status");
  await setTimeout(500);
  await new Promise((resolve) => setImmediate(resolve));
  daemon.kill("SIGCONT");
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 10_000);
  assert.ok((await status).device);
});

test("an effect's result survives a failed connection to the daemon", async (context) => {
  const { laptop } = await joinWithDaemon(context);
  const worker = await laptop.startEffectHandler(() => {
    context.mock.method(globalThis, "fetch", () => Promise.reject(new Error("ECONNRESET")), { times: 1 });
    return { confirmation: "XY456" };
  });
  assert.deepEqual((await laptop.submitAction(buildBooking("trip"))).result, { confirmation: "XY456" });
  await worker.stop();
});

test("a transfer whose answer is lost moves its amount once", async (context) => {
  const { laptop, phone } = await joinWithDaemon(context);
  const [donor, recipient] = [(await laptop.call("status")).device, (await phone.call("status")).device];
  await laptop.call("budget/set", { name: "weekly", limit: 1000, currency: "EUR", period: "week", escrow: 500 });
  await laptop.call("budget/split", { name: "weekly", shares: { [donor]: 500 } });
  await phone.sync();
  await laptop.sync();
  const sendRequest = fetch;
  const loseAnswer: typeof fetch = (...request) =>
    sendRequest(...request).then(() => Promise.reject(new Error("ECONNRESET")));
  context.mock.method(globalThis, "fetch", loseAnswer, { times: 1 });
  const budget = await laptop.call("budget/transfer", { name: "weekly", device: recipient, amount: 100 });
  assert.equal(budget.local_share, 400);
});

test("an aborted watch leaves no native wait", async (context) => {
  const { laptop } = await joinHousehold();
  const addon = createRequire(import.meta.resolve("homestate"))(`../addon/${process.platform}-${process.arch}.node`);
  const waits = context.mock.method(addon.Device.prototype, "waitForCommit");
  for (let index = 0; index < 20; index++) {
    const controller = new AbortController();
    const pages = laptop.watch("rule/", { signal: controller.signal });
    await pages.next();
    const lastPage = pages.next();
    await setTimeout(0);
    controller.abort();
    await lastPage;
  }
  const knownCounts = waits.mock.calls.flatMap((call: { arguments: unknown[] }) => call.arguments);
  assert.ok(knownCounts.length > 0 && new Set(knownCounts).size === knownCounts.length, String(knownCounts));
  await laptop.close();
});

test("close waits for an effect, ends a watch and releases the store", async () => {
  const { laptop, directory } = await joinHousehold();
  await assert.rejects(Device.open(directory), { code: "locked" });
  await assert.rejects(Device.open(`${directory}-missing`), { code: "not_found" });
  const pages = laptop.watch("rule/");
  await pages.next();
  const lastPage = pages.next();
  const worker = await laptop.startEffectHandler(async () => {
    await laptop.close();
    await laptop.put("log", "written while closing");
  });
  await laptop.submitAction(buildBooking("last")).catch(() => undefined);
  await Promise.all([laptop.close(), worker.finished]);
  assert.equal((await lastPage).done, true);
  await assert.rejects(laptop.get("log"), { code: "invalid_input" });
  await using reopened = await Device.open(directory);
  assert.equal((await reopened.getActionStatus("last")).outcome, "succeeded");
  assert.equal(getText(await reopened.get("log")), "written while closing");
});

test("only an approver's call approves", async () => {
  const { laptop, phone } = await joinHousehold();
  await laptop.call("policy/set", { policy: { kinds: { game: { approval: { roles: ["owner"] } } } } });
  await phone.sync();
  assert.equal((await phone.submitAction({ request_id: "game", kind: "game" })).reason, "needs_approval");
  const { request_id, content_hash } = (await laptop.call("action/approvals")).approvals[0]!;
  await assert.rejects(laptop.call("action/approve", { request_id, content_hash }), { code: "permission_denied" });
  assert.equal((await laptop.callAsApprover("action/approve", { request_id, content_hash })).state, "committed");
});

test("a leaf imports, suspends and syncs in the background", async () => {
  const household = cluster.createHousehold();
  const watch = await cluster.joinDevice(household, "watch", "owner", { prefixes: ["rule/"] });
  await watch.sync();
  await assert.rejects(watch.get("memory/1"), { code: "invalid_input" });
  const path = join(cluster.directory, "items.jsonl");
  writeFileSync(path, '\ufeff{"key": "rule/seat", "value": "aisle"}\r\n', "utf16le");
  assert.equal(await watch.importFile(path), 1);
  await watch.suspend();
  await assert.rejects(watch.get("rule/seat"), { code: "unavailable" });
  await watch.resume();
  await watch.setBackgroundSync(true);
  const cloud = cluster.buildClient().openHousehold(household);
  await waitUntil(async () => getText(await cloud.get("rule/seat")) === "aisle");
});

test("two clients of a daemon are two writers", async (context) => {
  const { laptop, directory } = await joinHousehold();
  await laptop.close();
  await startDaemon(context, directory);
  const [first, second] = [await DaemonClient.connect(directory), await DaemonClient.connect(directory)];
  await first.put("seat", "aisle");
  await assert.rejects(second.put("seat", "window"), { code: "conflict" });
  assert.equal(getText(await second.get("seat")), "aisle");
});

test("an import supersedes another writer's version only with overwrite", async () => {
  const { laptop, phone, directory } = await joinHousehold();
  await phone.put("seat", "aisle");
  await phone.sync();
  await laptop.sync();
  const path = `${directory}.jsonl`;
  writeFileSync(path, JSON.stringify({ key: "seat", value: "window" }));
  await assert.rejects(laptop.importFile(path), { code: "conflict" });
  assert.equal(getText(await laptop.get("seat")), "aisle");
  await laptop.importFile(path, { overwrite: true });
  assert.equal(getText(await laptop.get("seat")), "window");
});

for (const hasStore of [true, false]) {
  test(`a client with only a url starts an effect whose lock is gone only without the store, hasStore: ${hasStore}`, async (context) => {
    const directory = mkdtempSync(join(tmpdir(), "homestate-"));
    context.after(() => rmSync(directory, { recursive: true }));
    if (hasStore) writeFileSync(join(directory, "store.sqlite"), "");
    const lock_path = join(directory, "handler-revoked");
    const effect = { effect_id: "1", action: { request_id: "pay" }, deadline_uptime_ms: null, lock_path };
    let [outcome, startCount, streamCount] = ["", 0, 0];
    const server = createServer(async (request, response) => {
      if (request.method === "GET") {
        response.writeHead(200, { "content-type": "text/event-stream" });
        return response.end(streamCount++ === 0 ? `event: effect\ndata: ${JSON.stringify(effect)}\n\n` : "");
      }
      const body = (await json(request)) as { outcome?: string };
      outcome = body.outcome ?? outcome;
      return response.end("{}");
    }).listen(0, "127.0.0.1");
    context.after(() => server.close());
    await once(server, "listening");
    const url = `http://127.0.0.1:${(server.address() as { port: number }).port}`;
    const worker = await new DaemonClient({ url, token: "token" }).startEffectHandler(() => startCount++);
    await waitUntil(() => outcome !== "");
    await worker.stop();
    assert.deepEqual([outcome, startCount], hasStore ? ["not_run", 0] : ["succeeded", 1]);
  });
}

/** Returns a client whose requests get no answer until `release`, and the operations that it has sent. */
function suspendRequests(context: TestContext) {
  const sent: string[] = [];
  let release = () => {};
  const released = new Promise<void>((resolve) => (release = resolve));
  context.mock.method(globalThis, "fetch", async (url: string, request: RequestInit) => {
    const { key, action } = JSON.parse(String(request.body));
    const name = url.split("/v1/")[1]!;
    if (name !== "action/status") sent.push(key ?? action?.request_id ?? name);
    await released;
    return new Response("{}");
  });
  return { client: new DaemonClient({ url: "http://127.0.0.1:1", token: "token" }), sent, release };
}

test("the write queue sends an action after its queued dependency", async (context) => {
  const { client, sent, release } = suspendRequests(context);
  const calls = [
    client.call("put", { key: "trip", value: "planned" }),
    client.call("action/submit", {
      action: { request_id: "book", kind: "book", writes: [{ key: "trip", value: "booked" }] },
    }),
    client.call("action/submit", { action: { request_id: "notify", kind: "notify", depends_on: ["book"] } }),
  ];
  release();
  await Promise.all(calls);
  assert.deepEqual(sent, ["trip", "book", "notify"]);
});

test("the write queue delays only the writes of an erasure's scope", async (context) => {
  const { client, sent, release } = suspendRequests(context);
  const calls = [
    client.call("erase", { scope: "gifts", prefix: "", wait: true }),
    client.call("put", { scope: "gifts", key: "present", value: "book" }),
    client.call("put", { key: "rule", value: "never" }),
  ];
  release();
  await Promise.all(calls);
  assert.deepEqual(sent, ["erase", "rule", "present"]);
});

test("the write queue orders equal keys only within a scope, and a report in every scope", async (context) => {
  const { client, sent, release } = suspendRequests(context);
  const report = { outcome: "succeeded" as const, writes: [{ key: "list", value: "bought" }] };
  const calls = [
    client.call("erase", { scope: "gifts", prefix: "list", wait: true }),
    client.call("put", { scope: "gifts", key: "list", value: "book" }),
    client.call("put", { key: "list", value: "milk" }),
    client.call("erase", { scope: "health", prefix: "" }),
  ];
  await waitUntil(() => sent.length > 0);
  const sentBeforeRelease = [...sent];
  const reported = client.call("action/report", { request_id: "buy", report });
  release();
  await Promise.all([...calls, reported]);
  assert.deepEqual(sentBeforeRelease, ["erase", "list", "erase"]);
  assert.deepEqual(sent.slice(3), ["list", "action/report"]);
});
