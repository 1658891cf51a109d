import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { createServer, type RequestListener, type Server } from "node:http";
import { createServer as createHttpsServer } from "node:https";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import { after, before, test } from "node:test";

import { CloudClient, getText, verifyWebhook, type WebhookEvent } from "homestate/cloud";

import { Cluster, waitUntil, WEBHOOK_SECRET } from "./cluster.js";

const cluster = new Cluster();
const servers: Server[] = [];
const webhooks: { body: Buffer; headers: Record<string, string | string[] | undefined>; event: WebhookEvent }[] = [];

async function startServer(listener: RequestListener): Promise<string> {
  const server = createServer(listener).listen(0, "127.0.0.1");
  servers.push(server);
  await once(server, "listening");
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

before(async () => {
  const url = await startServer(async (request, response) => {
    const body = await buffer(request);
    webhooks.push({ body, headers: request.headers, event: verifyWebhook(body, request.headers, WEBHOOK_SECRET) });
    response.end(JSON.stringify({ result: "booked" }));
  });
  await cluster.start(url);
});

after(async () => {
  await cluster.stop();
  servers.forEach((server) => server.close().closeAllConnections());
});

test("a node's webhook is authentic, and a changed one is not", async () => {
  const household = cluster.buildClient().openHousehold(cluster.createHousehold());
  const payload = { to: "Zürich", order_id: 1234567890123456789n };
  await household.submitAction({ request_id: "trip", kind: "book", executor: "cloud", payload });
  await waitUntil(async () => (await household.getActionStatus("trip")).outcome === "succeeded");
  const { body, headers, event } = webhooks[0]!;
  assert.deepEqual(
    [event.id, event.data.household, event.data.payload],
    [headers["webhook-id"], household.household, payload],
  );
  const unauthenticated = { code: "unauthenticated" };
  assert.throws(() => verifyWebhook(body.toString().replace("trip", "trap"), headers, WEBHOOK_SECRET), unauthenticated);
  assert.throws(() => verifyWebhook(body, headers, `whsec_${btoa("the secret of another target")}`), unauthenticated);
  assert.throws(() => verifyWebhook(body, {}, WEBHOOK_SECRET), unauthenticated);
});

test("a call whose answer is lost takes effect once, and an unsafe one is not repeated", async () => {
  const paths: string[] = [];
  const proxyUrl = await startServer(async (request, response) => {
    const headers = { authorization: request.headers.authorization! };
    const answer = await fetch(`http://${cluster.nodes[0]!.http_address}${request.url}`, {
      method: "POST",
      headers,
      body: await buffer(request),
    });
    const text = await answer.text();
    if (paths.push(request.url!) % 2 === 1) return void response.writeHead(502).end("<html>Bad Gateway</html>");
    response.writeHead(answer.status).end(text);
  });
  const id = cluster.createHousehold();
  const [household, direct] = [
    cluster.buildClient([proxyUrl]).openHousehold(id),
    cluster.buildClient().openHousehold(id),
  ];
  // With this token, a second write would be a conflict.
  const version = await household.put("seat", "aisle", { replaces: await direct.get("seat") });
  assert.deepEqual(
    (await direct.get("seat")).versions.map((live) => live.version),
    [version],
  );
  paths.length = 0;
  await assert.rejects(household.call("action/report", { request_id: "any", report: { outcome: "failed" } }), {
    code: "unavailable",
  });
  assert.equal(paths.length, 1);
});

test("bad options fail at once", async () => {
  assert.throws(() => new CloudClient({ urls: "localhost:80", token: "token" }), { code: "invalid_input" });
  assert.throws(() => cluster.buildClient().openHousehold("../events"), { code: "invalid_input" });
  const client = new CloudClient({ urls: `http://${cluster.nodes[0]!.http_address}`, token: async () => "wrong" });
  await assert.rejects(client.followEvents().next(), { code: "unauthenticated" });
  await assert.rejects(client.openHousehold(cluster.createHousehold()).watch().next(), { code: "unauthenticated" });
});

test("an untrusted certificate ends a feed, unless another address works", async () => {
  const options = ["-x509", "-newkey", "ed25519", "-nodes", "-keyout", "-", "-subj", "/CN=localhost"];
  const pem = execFileSync("openssl", ["req", ...options], { stdio: "pipe" });
  const server = createHttpsServer({ key: pem, cert: pem }).listen(0, "127.0.0.1");
  servers.push(server);
  await once(server, "listening");
  const url = `https://127.0.0.1:${(server.address() as AddressInfo).port}`;
  const signal = AbortSignal.timeout(60_000);
  await assert.rejects(cluster.buildClient([url]).followEvents({ signal }).next(), /NODE_EXTRA_CA_CERTS/);
  const urls = [...Array(3).fill(url), `http://${cluster.nodes[0]!.http_address}`];
  await Promise.all(Array.from({ length: 8 }, () => cluster.buildClient(urls).readEvents()));
});

test("writes, watches and the event feed continue when a node is killed", async () => {
  const cloud = cluster.buildClient();
  const households = Array.from({ length: 6 }, () => cloud.openHousehold(cluster.createHousehold()));
  const controller = new AbortController();
  const { cursor } = await cloud.readEvents();
  const [watchedKeys, decisions] = [new Set<string>(), new Set<string>()];
  const followers = households.map(async (household) => {
    for await (const page of household.watch("", {
      after: (await household.list()).token,
      signal: controller.signal,
    })) {
      page.items.forEach((item) => watchedKeys.add(`${household.household} ${item.key}`));
    }
  });
  const followFeed = async () => {
    for await (const page of cloud.followEvents({ after: cursor, signal: controller.signal })) {
      page.events
        .filter((event) => event.type === "action.decided")
        .forEach((event) => decisions.add(`${event.household} ${event.request_id}`));
    }
  };
  followers.push(followFeed());
  await waitUntil(async () => {
    await Promise.all(households.map((household) => household.put("ready", "yes")));
    return watchedKeys.size === households.length;
  });
  for (let index = 0; index < 5; index++) {
    const writes = households.map(async (household) => {
      await household.put(`note/${index}`, index);
      await household.submitAction({ request_id: `action-${index}`, kind: "note" });
    });
    if (index === 2) process.kill(cluster.nodes[0]!.pid, "SIGKILL");
    await Promise.all(writes);
  }
  await waitUntil(() => watchedKeys.size === households.length * 6 && decisions.size === households.length * 5);
  controller.abort();
  await Promise.all(followers);
  assert.deepEqual((await households[0]!.list("note/")).items.map(getText), ["0", "1", "2", "3", "4"]);
});

test("a long wait for a decision takes several requests", async (context) => {
  const [household, timeouts] = [cluster.buildClient().openHousehold(cluster.createHousehold()), [] as number[]];
  context.mock.method(performance, "now", () => 1000 * timeouts.reduce((sum, timeout) => sum + timeout, 0));
  context.mock.method(globalThis, "fetch", async (_: string, request: RequestInit) => {
    timeouts.push(JSON.parse(request.body as string).timeout_s);
    return Response.json({ state: "held" });
  });
  await household.submitAction({ request_id: "trip", kind: "book" }, { timeout_s: 500 });
  assert.deepEqual(timeouts, [240, 240, 20]);
});

test("a call with wait has the time that the server may take", async (context) => {
  const household = cluster.buildClient().openHousehold(cluster.createHousehold());
  context.mock.method(globalThis, "fetch", async () => Response.json({ cloud_files_cleared: true }));
  const timers = context.mock.method(globalThis, "setTimeout");
  await household.call("erase", { prefix: "health/", wait: true });
  assert.ok(timers.mock.calls.some((call) => call.arguments[1]! > 60_000));
});

test("a write that may have run stays unavailable if its retry is not authenticated", async () => {
  const codes = ["unavailable", "unauthenticated", "unavailable", "unauthenticated", "unauthenticated"];
  const urls = await startServer((_, response) => {
    const code = codes.shift();
    response.writeHead(code === "unavailable" ? 503 : 401).end(JSON.stringify({ code, error: code }));
  });
  const household = new CloudClient({ urls, token: "expiring" }).openHousehold("home");
  await assert.rejects(household.put("seat", "aisle"), { code: "unavailable" });
  await assert.rejects(household.get("seat"), { code: "unauthenticated" });
  await assert.rejects(household.put("seat", "aisle"), { code: "unauthenticated" });
});
