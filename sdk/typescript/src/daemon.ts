import { existsSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { uptime } from "node:os";
import { dirname, resolve } from "node:path";

import { loadAddon } from "./addon.js";
import { DeviceClient } from "./device-client.js";
import type { EffectStream, PendingEffect } from "./effects.js";
import { HomestateError, isUnavailable } from "./errors.js";
import { type HttpOptions, HttpTransport, isTimeout } from "./http.js";
import { decodeJson } from "./json.js";
import type { Action, ActionGroup, ChangePage, OptionsOf } from "./types.js";

export interface DaemonOptions extends HttpOptions {
  /** Such as `http://127.0.0.1:7700`. */
  url: string;
  /** The address for effect handlers, which waiting clients cannot fill. By default `url`. */
  handlerUrl?: string;
}

interface Endpoint {
  url: string;
  handlerUrl: string;
  token: string;
  pid: number;
}

/** A daemon locks its file while it serves. After a crash the file remains, and another process may own its ports. */
async function readEndpoint(directory: string): Promise<Endpoint> {
  const [path, { isFileLocked }] = [resolve(directory, "daemon.json"), loadAddon()];
  try {
    // A file that is locked now is only ever replaced by that of a later daemon.
    if (!isFileLocked(path)) throw new Error("no process has locked daemon.json");
    const { http_address, handler_address, token, pid } = JSON.parse(await readFile(path, "utf8"));
    return { url: `http://${http_address}`, handlerUrl: `http://${handler_address}`, token, pid };
  } catch (cause) {
    throw new HomestateError("unavailable", `no daemon serves ${directory}: ${cause}`, { cause });
  }
}

function isProcessRunning(pid: number): boolean {
  try {
    return process.kill(pid, 0);
  } catch (error) {
    return (error as NodeJS.ErrnoException).code === "EPERM";
  }
}

/** Returns the directory of `lockPath` if this process sees a store there. It outlasts the daemon and the lock file. */
function findStoreDirectory(lockPath: string): string | undefined {
  const directory = dirname(lockPath);
  return existsSync(resolve(directory, "store.sqlite")) ? directory : undefined;
}

/** A device that `homestate serve` runs. Several processes may share it, and each client is a writer of its own. */
export class DaemonClient extends DeviceClient {
  readonly #session = crypto.randomUUID();
  #directory: string | undefined;
  #transport: HttpTransport;
  #handlerTransport: HttpTransport;

  constructor(options: DaemonOptions) {
    super();
    this.#transport = new HttpTransport([options.url], { ...options, session: this.#session });
    this.#handlerTransport = new HttpTransport([options.handlerUrl ?? options.url], options);
  }

  /** Reads the address and the token of the daemon that serves `directory`, and follows its restarts. */
  static async connect(directory: string, options: Omit<HttpOptions, "token"> = {}): Promise<DaemonClient> {
    directory = resolve(directory);
    let endpoint = await readEndpoint(directory);
    const refreshEndpoint = async (name: "url" | "handlerUrl") =>
      (endpoint = await readEndpoint(directory).catch((error: unknown) => {
        // A daemon that is stopping has removed its file, and still accepts the outcomes of its effects.
        const isStopping = !existsSync(resolve(directory, "daemon.json")) && isProcessRunning(endpoint.pid);
        if (name === "handlerUrl" && isStopping) return endpoint;
        throw error;
      }));
    const httpOptions = { ...options, token: () => endpoint.token };
    const client = new DaemonClient({ ...endpoint, ...httpOptions });
    const transportOptions = { ...httpOptions, session: client.#session };
    const buildTransport = (name: "url" | "handlerUrl") =>
      new HttpTransport([endpoint[name]], transportOptions, async () => (await refreshEndpoint(name))[name]);
    client.#directory = directory;
    client.#transport = buildTransport("url");
    client.#handlerTransport = buildTransport("handlerUrl");
    return client;
  }

  protected async execute(name: string, parameters: object): Promise<unknown> {
    const transport = name.startsWith("effect/") ? this.#handlerTransport : this.#transport;
    for (;;) {
      try {
        return await transport.execute("/v1", name, parameters);
      } catch (error) {
        // The daemon answers a submission after its effect, which may take many times an attempt's timeout.
        if (!(name.startsWith("action/submit") && isTimeout(error) && (await this.#isCommitted(parameters))))
          throw error;
      }
    }
  }

  async #isCommitted({ action, group }: { action?: Action; group?: ActionGroup }): Promise<boolean> {
    const status = await this.getActionStatus((action ?? group!.actions[0]!).request_id).catch(() => undefined);
    return status?.state === "committed";
  }

  protected readChangePages(parameters: OptionsOf<"changes">, signal?: AbortSignal): AsyncIterable<ChangePage> {
    return this.#transport.readChangePages("/v1", parameters, signal);
  }

  protected async openEffectStream(filter: object): Promise<EffectStream> {
    // The daemon reads its clock later, so the estimate is never behind it by more than the resolution of `uptime`.
    const startedAtMs = uptime() * 1000;
    const { headers, events } = await this.#handlerTransport.openStream("/v1/effect/stream", filter, 0);
    const offsetMs = Number(headers.get("homestate-uptime-ms")) - startedAtMs;
    async function* parseEffects(): AsyncGenerator<PendingEffect> {
      for await (const { event, data } of events) if (event === "effect") yield decodeJson<PendingEffect>(data);
    }
    return {
      effects: parseEffects(),
      getDirectory: (lockPath) => this.#directory ?? findStoreDirectory(lockPath),
      getUptimeMs: () => uptime() * 1000 + offsetMs,
      reopen: () =>
        this.openEffectStream(filter).catch((error: unknown) =>
          isUnavailable(error) ? undefined : Promise.reject(error),
        ),
    };
  }
}
