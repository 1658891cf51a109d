import { readFile } from "node:fs/promises";
import { uptime } from "node:os";
import { resolve } from "node:path";

import { DeviceClient } from "./device-client.js";
import type { EffectSource, PendingEffect } from "./effects.js";
import { HomestateError } from "./errors.js";
import { type HttpOptions, HttpTransport } from "./http.js";
import { decodeJson } from "./json.js";
import type { ChangePage, OptionsOf } from "./types.js";

export interface DaemonOptions extends HttpOptions {
  /** Such as `http://127.0.0.1:7700`. */
  url: string;
  /** The address for effect handlers, which waiting clients cannot fill. By default `url`. */
  handlerUrl?: string;
}

async function readEndpoint(path: string): Promise<{ url: string; handlerUrl: string; token: string }> {
  const { http_address, handler_address, token } = JSON.parse(await readFile(path, "utf8"));
  return { url: `http://${http_address}`, handlerUrl: `http://${handler_address}`, token };
}

/** A device that `homestate serve` runs. Several processes may share it, and each client is a writer of its own. */
export class DaemonClient extends DeviceClient {
  readonly #session = crypto.randomUUID();
  #transport: HttpTransport;
  #handlerTransport: HttpTransport;

  constructor(options: DaemonOptions) {
    super();
    this.#transport = new HttpTransport([options.url], { ...options, session: this.#session });
    this.#handlerTransport = new HttpTransport([options.handlerUrl ?? options.url], options);
  }

  /** Reads the address and the token of the daemon that serves `directory`, and follows its restarts. */
  static async connect(directory: string, options: Omit<HttpOptions, "token"> = {}): Promise<DaemonClient> {
    const path = resolve(directory, "daemon.json");
    let endpoint = await readEndpoint(path).catch((cause: unknown) => {
      throw new HomestateError("unavailable", `no daemon serves ${directory}: ${cause}`, { cause });
    });
    // A daemon that is stopping still accepts the outcomes of its effects, whether or not the file exists.
    const refreshEndpoint = async () => (endpoint = await readEndpoint(path).catch(() => endpoint));
    const httpOptions = { ...options, token: () => endpoint.token };
    const client = new DaemonClient({ ...endpoint, ...httpOptions });
    const transportOptions = { ...httpOptions, session: client.#session };
    const buildTransport = (name: "url" | "handlerUrl") =>
      new HttpTransport([endpoint[name]], transportOptions, async () => (await refreshEndpoint())[name]);
    client.#transport = buildTransport("url");
    client.#handlerTransport = buildTransport("handlerUrl");
    return client;
  }

  protected execute(name: string, parameters: object): Promise<unknown> {
    return (name.startsWith("effect/") ? this.#handlerTransport : this.#transport).execute("/v1", name, parameters);
  }

  protected readChangePages(parameters: OptionsOf<"changes">, signal?: AbortSignal): AsyncIterable<ChangePage> {
    return this.#transport.readChangePages("/v1", parameters, signal);
  }

  protected async openEffectStream(filter: object): Promise<Omit<EffectSource, "closeStream">> {
    // The daemon reads its clock later, so the estimate is never behind it by more than the resolution of `uptime`.
    const startedAtMs = uptime() * 1000;
    const { headers, events } = await this.#handlerTransport.openStream("/v1/effect/stream", filter, 0);
    const offsetMs = Number(headers.get("homestate-uptime-ms")) - startedAtMs;
    async function* parseEffects(): AsyncGenerator<PendingEffect> {
      for await (const { event, data } of events) if (event === "effect") yield decodeJson<PendingEffect>(data);
    }
    return {
      effects: parseEffects(),
      getUptimeMs: () => uptime() * 1000 + offsetMs,
      finishEffect: (report) => this.execute("effect/finish", report),
    };
  }
}
