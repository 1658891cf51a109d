import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { fileURLToPath } from "node:url";
import { test } from "node:test";

import { Cluster } from "./cluster.js";

test("the example of docs/typescript.md runs, and its process exits", async (context) => {
  const cluster = new Cluster();
  await cluster.start();
  context.after(() => cluster.stop());
  const household = cluster.createHousehold();
  const env = {
    ...process.env,
    HOUSEHOLD: household,
    INVITE: cluster.createInvite(household, "owner"),
    NODE_URL: `http://${cluster.nodes[0]!.http_address}`,
    SERVICE_TOKEN: cluster.getServiceToken(),
  };
  const example = fileURLToPath(new URL("example.js", import.meta.url));
  const output = execFileSync(process.execPath, [example], {
    cwd: cluster.directory,
    encoding: "utf8",
    env,
    timeout: 120_000,
  });
  assert.equal(output, "committed succeeded\naisle\n");
});
