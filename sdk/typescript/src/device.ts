import { dirname } from "node:path";

import { type AddonDevice, convertError, loadAddon } from "./addon.js";
import { DeviceClient } from "./device-client.js";
import { type EffectStream, isInHandler, type PendingEffect } from "./effects.js";
import { HomestateError } from "./errors.js";
import { decodeJson, encodeJson } from "./json.js";
import type { ArgumentsOf, ChangePage, DeviceOperations, OptionsOf, ResultOf } from "./types.js";

export interface OpenOptions {
  /** Holds the rollback guard, and must be excluded from backups. By default it is under `XDG_STATE_HOME`. */
  guardDirectory?: string;
  /** Lets the repair of a damaged store discard unsent writes that may be intact. */
  acceptLoss?: boolean;
}

export interface JoinOptions extends Pick<OpenOptions, "guardDirectory"> {
  /** With `scopes` or `prefixes` the device is a leaf, which stores only those scopes and the default one, or those prefixes of it. */
  scopes?: string[];
  prefixes?: string[];
}

/** A store that this process has open. An effect handler or a `watch` keeps the process running until `close`. */
export class Device extends DeviceClient {
  readonly #device: AddonDevice;
  #closing: Promise<void> | undefined;
  /** By the known number of commits. A native wait cannot be cancelled, so the watches share one. */
  readonly #commitListeners = new Map<number, Set<(commitCount: number | null) => void>>();

  private constructor(device: AddonDevice) {
    super();
    this.#device = device;
  }

  /** Redeems `invite`, and creates a store in `directory`. It does not sync. */
  static async join(directory: string, name: string, invite: string, options: JoinOptions = {}): Promise<Device> {
    const { guardDirectory, scopes, prefixes } = options;
    return new Device(
      await loadAddon().Device.join(directory, name, invite, guardDirectory, scopes, prefixes).catch(convertError),
    );
  }

  /** Opens a store without connecting. */
  static async open(directory: string, { guardDirectory, acceptLoss = false }: OpenOptions = {}): Promise<Device> {
    return new Device(await loadAddon().Device.open(directory, guardDirectory, acceptLoss).catch(convertError));
  }

  protected async execute(name: string, parameters: object, isApprover = false): Promise<unknown> {
    return decodeJson(await this.#device.call(name, encodeJson(parameters), isApprover).catch(convertError));
  }

  /** As `call`, with the rights of `approval-token`, as `action/approve` needs. Call it only on a person's word. */
  async callAsApprover<Name extends keyof DeviceOperations>(
    name: Name,
    ...[parameters]: ArgumentsOf<DeviceOperations, Name>
  ): Promise<ResultOf<DeviceOperations, Name>> {
    const execute = (saved: object) => this.execute(name, saved, true);
    return (await this.executeInOrder(name, parameters ?? {}, execute)) as ResultOf<DeviceOperations, Name>;
  }

  protected async *readChangePages(parameters: OptionsOf<"changes">, signal?: AbortSignal): AsyncGenerator<ChangePage> {
    let commitCount = await this.#device.waitForCommit();
    for (let after = parameters.after; commitCount !== null;) {
      const page = await this.executeTyped("changes", { ...parameters, after }).catch((error: unknown) => {
        // A suspended device notifies the waiter below when it resumes.
        if (!this.#closing && (error as HomestateError).code !== "unavailable") throw error;
      });
      if (page) yield page;
      after = page?.cursor ?? after;
      if (!page?.has_more) commitCount = await this.#waitForCommit(commitCount, signal);
    }
  }

  #waitForCommit(knownCount: number, signal: AbortSignal | undefined): Promise<number | null> {
    signal?.throwIfAborted();
    const listeners = this.#commitListeners.get(knownCount) ?? new Set();
    if (!this.#commitListeners.has(knownCount)) {
      this.#commitListeners.set(knownCount, listeners);
      void this.#device.waitForCommit(knownCount).then((commitCount) => {
        this.#commitListeners.delete(knownCount);
        listeners.forEach((listener) => listener(commitCount));
      });
    }
    return new Promise((resolve, reject) => {
      const abort = () => {
        listeners.delete(listener);
        reject(signal?.reason);
      };
      const listener = (commitCount: number | null) => {
        signal?.removeEventListener("abort", abort);
        resolve(commitCount);
      };
      listeners.add(listener);
      signal?.addEventListener("abort", abort, { once: true });
    });
  }

  protected async openEffectStream(filter: object): Promise<EffectStream> {
    const stream = await this.#device.subscribeEffects(encodeJson(filter)).catch(convertError);
    async function* receiveEffects(): AsyncGenerator<PendingEffect> {
      for (let text; (text = await stream.receiveEffect()) !== null;) yield decodeJson<PendingEffect>(text);
    }
    return { effects: receiveEffects(), getDirectory: dirname, getUptimeMs: loadAddon().getUptimeMs };
  }

  /**
   * Saves every line of a JSON Lines file, or none if one is invalid, and returns their number. Without `overwrite`, a line that
   * would supersede another writer's version throws `conflict`.
   */
  async importFile(path: string, { overwrite = false }: { overwrite?: boolean } = {}): Promise<number> {
    const execute = () => this.#device.importFile(path, overwrite).catch(convertError);
    return (await this.executeInOrder("import", {}, execute)) as number;
  }

  /** While enabled, the device stays connected and reconnects by itself. */
  async setBackgroundSync(isEnabled: boolean): Promise<void> {
    await this.#device.setBackgroundSync(isEnabled).catch(convertError);
  }

  /** Call it when a network link comes up, so that the device does not wait for its backoff. */
  async notifyNetworkAvailable(): Promise<void> {
    await this.#device.notifyNetworkAvailable().catch(convertError);
  }

  /** Waits for running effects, ends the connections, and releases the store's lock until `resume`. */
  async suspend(): Promise<void> {
    if (isInHandler()) throw new HomestateError("invalid_input", "an effect handler cannot suspend the device");
    await this.#device.suspend().catch(convertError);
  }

  async resume(): Promise<void> {
    await this.#device.resume().catch(convertError);
  }

  /** Waits for running effects, ends the connections and releases the store. In an effect handler it returns at once. */
  async close(): Promise<void> {
    this.#closing ??= this.#device.close();
    if (!isInHandler()) await this.#closing;
  }

  async [Symbol.asyncDispose](): Promise<void> {
    await this.close();
  }
}
