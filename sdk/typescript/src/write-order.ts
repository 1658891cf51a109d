/** Keeps one client's overlapping writes of a key in the order of their calls. Writes of other keys run concurrently. */

import { copyJson } from "./json.js";

const WRITE_OPERATIONS = new Set(["put", "delete", "write"]);

export class WriteQueue {
  /** By scope and key: settles when the last write of that key has ended. */
  readonly #lastWrites = new Map<string, Promise<unknown>>();

  /** Calls `execute`, for a write only after the earlier writes of its keys. */
  run(name: string, parameters: object, execute: (parameters: object) => Promise<unknown>): Promise<unknown> {
    if (!WRITE_OPERATIONS.has(name)) return execute(parameters);
    const { scope, key, writes } = parameters as { scope?: string; key?: string; writes?: { key: string }[] };
    const ids = (Array.isArray(writes) ? writes : [{ key }]).map((write) => `${scope ?? ""}\0${write?.key}`);
    const earlierWrites = ids.flatMap((id) => this.#lastWrites.get(id) ?? []);
    const queued = earlierWrites.length > 0 && copyJson(parameters);
    const result = queued ? Promise.all(earlierWrites).then(() => execute(queued)) : execute(parameters);
    const removeIds = () => ids.forEach((id) => this.#lastWrites.get(id) === ended && this.#lastWrites.delete(id));
    const ended: Promise<void> = result.then(removeIds, removeIds);
    ids.forEach((id) => this.#lastWrites.set(id, ended));
    return result;
  }
}
