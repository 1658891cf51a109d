/** Keeps one client's overlapping writes of a key in the order of their calls. Writes of other keys run concurrently. */

const WRITE_OPERATIONS = new Set(["put", "delete", "write"]);

export class WriteQueue {
  /** By scope and key: settles when the last write of that key has ended. */
  readonly #lastWrites = new Map<string, Promise<unknown>>();

  /** Calls `execute`, for a write only after the earlier writes of its keys. */
  run(name: string, parameters: object, execute: () => Promise<unknown>): Promise<unknown> {
    if (!WRITE_OPERATIONS.has(name)) return execute();
    const { scope, key, writes } = parameters as { scope?: string; key?: string; writes?: { key: string }[] };
    const ids = (Array.isArray(writes) ? writes : [{ key }]).map((write) => `${scope ?? ""}\0${write?.key}`);
    const earlierWrites = ids.flatMap((id) => this.#lastWrites.get(id) ?? []);
    const result = earlierWrites.length > 0 ? Promise.all(earlierWrites).then(execute) : execute();
    const removeIds = () => ids.forEach((id) => this.#lastWrites.get(id) === ended && this.#lastWrites.delete(id));
    const ended: Promise<void> = result.then(removeIds, removeIds);
    ids.forEach((id) => this.#lastWrites.set(id, ended));
    return result;
  }
}
