/** Runs the cases that `tests/conformance/test_conformance.py` describes against each client. */

import assert from "node:assert/strict";
import { type ChildProcess, spawn } from "node:child_process";
import { existsSync, readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { isDeepStrictEqual } from "node:util";

import { type Client, DaemonClient, type Device, type DeviceClient, HomestateError } from "homestate";

import { Cluster, stopProcess, waitUntil } from "./cluster.js";

type Fields = Record<string, any>;

const table = JSON.parse(readFileSync(new URL("cases.json", import.meta.url), "utf8"));
const cluster = new Cluster();
before(() => cluster.start());
after(() => cluster.stop());

async function callClient(client: Client<any>, operation: string, parameters: any): Promise<Fields> {
  const { key, value, replaces, prefix, request_id, outcome } = parameters;
  switch (operation) {
    case "get": {
      const { token, versions } = await client.get(key);
      return { token, values: versions.map((version) => version.value).sort() };
    }
    case "list": {
      const { token, items } = await client.list(prefix);
      return { token, keys: items.map((item) => item.key) };
    }
    case "put":
      return { version: await client.put(key, value, { replaces }) };
    case "delete":
      return { version: await client.delete(key, { replaces }) };
    case "submit":
      return client.submitAction(parameters);
    default:
      return (client as DeviceClient).call("action/report", { request_id, report: { outcome } });
  }
}

function hasFields(result: Fields, expected: Fields): boolean {
  if ("error" in expected || "error" in result) return "error" in expected && result.error?.includes(expected.error);
  return Object.entries(expected).every(([name, value]) => isDeepStrictEqual(result[name], value));
}

for (const clientName of ["an embedded device", "a daemon", "the cloud"]) {
  describe(clientName, () => {
    let client: Client<any>, phone: Device, daemon: ChildProcess | undefined;
    before(async () => {
      const household = cluster.createHousehold();
      phone = await cluster.joinDevice(household, "phone");
      await phone.call("policy/set", { policy: table.policy });
      const laptop = await cluster.joinDevice(household, "laptop");
      client = clientName === "the cloud" ? cluster.buildClient().openHousehold(household) : laptop;
      if (clientName !== "a daemon") return;
      await laptop.close();
      const directory = cluster.getDevicePath(household, "laptop");
      daemon = spawn("homestate", ["serve", "--dir", directory], { stdio: "ignore" });
      await waitUntil(() => existsSync(join(directory, "daemon.json")));
      client = await DaemonClient.connect(directory);
    });
    after(() => daemon && stopProcess(daemon));

    async function runStep(operation: string, parameters: Fields): Promise<Fields> {
      if (operation !== "put_remotely") return callClient(client, operation, parameters);
      await phone.put(parameters.key, parameters.value);
      await phone.sync();
      return clientName === "the cloud" ? {} : (client as DeviceClient).sync();
    }

    for (const [name, steps] of Object.entries<[string, Fields, ...Fields[]][]>(table.cases)) {
      test(name, async () => {
        const results: Fields[] = [];
        for (const [operation, parameters, ...alternatives] of steps) {
          const text = JSON.stringify(parameters).replace(/\$(\d+)/g, (_, index) => results[index]!.token);
          const result = await runStep(operation, JSON.parse(text)).catch((error: unknown) =>
            error instanceof HomestateError ? { error: error.message } : Promise.reject(error),
          );
          const isExpected = (alternatives.length > 0 ? alternatives : [{}]).some((fields) =>
            hasFields(result, fields),
          );
          assert.ok(isExpected, `${operation} ${text}: ${JSON.stringify(result)}`);
          results.push(result);
        }
      });
    }
  });
}
