/** A real cluster for one test file. `homestate` must be on PATH. */

import { type ChildProcess, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { appendFileSync, existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";

import { CloudClient, Device, type JoinOptions } from "homestate";

export const WEBHOOK_SECRET = `whsec_${btoa("twenty-four or more bytes of a secret")}`;

export async function waitUntil(condition: () => unknown): Promise<void> {
  while (!(await condition())) await setTimeout(20);
}

export async function stopProcess(child: ChildProcess): Promise<void> {
  if (child.kill()) await once(child, "exit");
}

export class Cluster {
  readonly directory = mkdtempSync(join(tmpdir(), "homestate-"));
  readonly #clusterDirectory = join(this.directory, "cluster");
  readonly #devices: Device[] = [];
  #process!: ChildProcess;
  nodes!: { pid: number; http_address: string; command: string[] }[];

  async start(webhookUrl?: string): Promise<void> {
    process.env.XDG_STATE_HOME = join(this.directory, "state");
    const description = join(this.#clusterDirectory, "cluster.json");
    rmSync(description, { force: true });
    this.#process = spawn("homestate", ["cluster", "up", "--dir", this.#clusterDirectory], { stdio: "ignore" });
    await waitUntil(() => existsSync(description) || this.#process.exitCode !== null);
    this.nodes = JSON.parse(readFileSync(description, "utf8")).nodes;
    if (webhookUrl === undefined) return;
    await stopProcess(this.#process);
    const secretFile = join(this.directory, "webhook.secret");
    writeFileSync(secretFile, WEBHOOK_SECRET);
    for (const { command } of this.nodes) {
      appendFileSync(
        command[command.indexOf("--config") + 1]!,
        `\n[webhooks."*"]\nurl = "${webhookUrl}"\nsecret_file = "${secretFile}"\n`,
      );
    }
    await this.start();
  }

  async stop(): Promise<void> {
    await Promise.all(this.#devices.map((device) => device.close()));
    await stopProcess(this.#process);
    rmSync(this.directory, { recursive: true });
  }

  #runHouseholdCommand(...parameters: string[]): Record<string, string> {
    const command = ["household", ...parameters, "--cluster", this.#clusterDirectory, "--json"];
    return JSON.parse(execFileSync("homestate", command, { encoding: "utf8" }));
  }

  createHousehold(): string {
    return this.#runHouseholdCommand("create", "--name", "test").household!;
  }

  getDevicePath(household: string, name: string): string {
    return join(this.directory, `${household}-${name}`);
  }

  createInvite(household: string, role: string): string {
    return this.#runHouseholdCommand("invite", "--household", household, "--member", role, "--role", role).invite!;
  }

  async joinDevice(household: string, name: string, role = "owner", options?: JoinOptions): Promise<Device> {
    const device = await Device.join(
      this.getDevicePath(household, name),
      name,
      this.createInvite(household, role),
      options,
    );
    this.#devices.push(device);
    return device;
  }

  getServiceToken(): string {
    return readFileSync(join(this.#clusterDirectory, "service.token"), "utf8");
  }

  buildClient(urls = this.nodes.map((node) => `http://${node.http_address}`)): CloudClient {
    return new CloudClient({ urls, token: this.getServiceToken() });
  }
}
