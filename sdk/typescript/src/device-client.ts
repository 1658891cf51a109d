import { Client } from "./client.js";
import { type EffectHandler, type EffectOptions, type EffectStream, EffectWorker, validateHandler } from "./effects.js";
import type { DeviceOperations, OptionsOf, ResultOf, SearchHits } from "./types.js";

const DEFAULT_MAX_RUNNING = 16;

/** A device, in this process or behind its daemon. Reads and writes are local, and work offline. */
export abstract class DeviceClient extends Client<DeviceOperations> {
  protected abstract openEffectStream(filter: object): Promise<EffectStream>;

  /** Finds the items whose key and values have every word of `query`, best first. */
  async search(query: string, options: OptionsOf<"search", "query"> = {}): Promise<SearchHits> {
    return this.executeTyped("search", { ...options, query });
  }

  /** Exchanges history with the cloud or a `peer`, and gets held actions decided. */
  async sync(options: OptionsOf<"sync"> = {}): Promise<ResultOf<DeviceOperations, "sync">> {
    return this.executeTyped("sync", options);
  }

  /** Runs each effect whose executor is this device, at most once. Without a handler, such an action stays held. */
  async startEffectHandler(handler: EffectHandler, options: EffectOptions = {}): Promise<EffectWorker> {
    validateHandler(handler);
    const stream_id = crypto.randomUUID();
    const stream = await this.openEffectStream({
      ...options,
      max_running: options.max_running ?? DEFAULT_MAX_RUNNING,
      stream_id,
    });
    return new EffectWorker(stream, stream_id, (name, parameters) => this.execute(name, parameters), handler);
  }
}
