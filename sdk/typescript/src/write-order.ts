/** Keeps one client's overlapping writes of a key in the order of their calls. Writes of other keys run concurrently. */

import { copyJson } from "./json.js";

const MAX_POLL_INTERVAL_MS = 500;

/** The fields that name written keys, in the parameters of an operation and in their parts. They are not validated yet. */
interface Writer {
  request_id?: string;
  depends_on?: string[];
  scope?: string | null;
  key?: string;
  prefix?: string;
  writes?: Writer[];
  writes_on_success?: Writer[];
  action?: Writer;
  group?: { actions?: Writer[] };
  report?: Writer;
}

/** Resolves once the store has the writes of a call, or that call has failed. */
type SaveWaiter = () => Promise<unknown>;

function toArray<Element>(list: Element[] | undefined): Element[] {
  return Array.isArray(list) ? list : [];
}

function listActions(name: string, { action, group }: Writer): (Writer | undefined)[] {
  return name === "action/submit" ? [action] : name === "action/submit-group" ? toArray(group?.actions) : [];
}

function listKeys(name: string, parameters: Writer): string[] {
  if (name === "put" || name === "delete") return [String(parameters.key)];
  const writers =
    name === "write" ? [parameters] : name === "action/report" ? [parameters.report] : listActions(name, parameters);
  const writes = writers.flatMap((writer) => [...toArray(writer?.writes), ...toArray(writer?.writes_on_success)]);
  return writes.map((write) => String(write?.key));
}

/** It is null for the default scope, and undefined for a report or an import, whose parameters do not name one. */
type Scope = string | null | undefined;

function mayShareScope(first: Scope, second: Scope): boolean {
  return first === undefined || second === undefined || first === second;
}

function getScope(name: string, parameters: Writer): Scope {
  if (name === "action/report" || name === "import") return undefined;
  return (listActions(name, parameters)[0] ?? parameters).scope ?? null;
}

export class WriteQueue {
  readonly #getActionStatus: (requestId: string) => Promise<unknown>;
  /** Of the last unfinished write, by key and scope. */
  readonly #lastWrites = new Map<string, Map<Scope, SaveWaiter>>();
  /** The unfinished erasures and imports, each with the prefix and the scope of the keys that it may change. */
  readonly #prefixWrites = new Map<SaveWaiter, { prefix: string; scope: Scope }>();
  /** Of the last unfinished submission of each request id. */
  readonly #submissions = new Map<string, SaveWaiter>();

  constructor(getActionStatus: (requestId: string) => Promise<unknown>) {
    this.#getActionStatus = getActionStatus;
  }

  /** Calls `execute`, for a write only after the earlier writes of its keys, and for an action after its dependencies. */
  run(name: string, parameters: Writer, execute: (parameters: object) => Promise<unknown>): Promise<unknown> {
    const keys = listKeys(name, parameters);
    const prefix = name === "erase" || name === "import" ? String(parameters.prefix ?? "") : undefined;
    const [actions, scope] = [listActions(name, parameters), getScope(name, parameters)];
    if (keys.length === 0 && actions.length === 0 && prefix === undefined) return execute(parameters);
    const requestIds = actions.map((action) => String(action?.request_id));
    const dependencies = actions.flatMap((action) => toArray(action?.depends_on));
    const earlierWrites = this.#findEarlierWrites(keys, prefix, scope);
    earlierWrites.push(...dependencies.flatMap((id) => this.#submissions.get(id) ?? []));
    const queued = earlierWrites.length > 0 && copyJson(parameters);
    const started = Promise.all(earlierWrites.map((waitForSave) => waitForSave()));
    const result = queued ? started.then(() => execute(queued)) : execute(parameters);
    const removeWaiter = () => {
      for (const key of keys) {
        const waitersByScope = this.#lastWrites.get(key);
        if (waitersByScope?.get(scope) === waitForSave) waitersByScope.delete(scope);
        if (waitersByScope?.size === 0) this.#lastWrites.delete(key);
      }
      requestIds.forEach((id) => this.#submissions.get(id) === waitForSave && this.#submissions.delete(id));
      this.#prefixWrites.delete(waitForSave);
    };
    const [ended, requestId] = [result.then(removeWaiter, removeWaiter), actions[0]?.request_id];
    let saved: Promise<unknown> | undefined;
    const waitForSave = () => (saved ??= requestId ? started.then(() => this.#waitForAction(requestId, ended)) : ended);
    keys.forEach((key) => this.#lastWrites.set(key, (this.#lastWrites.get(key) ?? new Map()).set(scope, waitForSave)));
    requestIds.forEach((id) => this.#submissions.set(id, waitForSave));
    if (prefix !== undefined) this.#prefixWrites.set(waitForSave, { prefix, scope });
    return result;
  }

  #findEarlierWrites(keys: string[], prefix: string | undefined, scope: Scope): SaveWaiter[] {
    const waiters: SaveWaiter[] = [];
    const changedKeys =
      prefix === undefined ? keys : [...this.#lastWrites.keys()].filter((key) => key.startsWith(prefix));
    for (const key of changedKeys) {
      this.#lastWrites
        .get(key)
        ?.forEach((waiter, earlierScope) => mayShareScope(scope, earlierScope) && waiters.push(waiter));
    }
    this.#prefixWrites.forEach((earlier, waiter) => {
      if (!mayShareScope(scope, earlier.scope)) return;
      if (prefix !== undefined || keys.some((key) => key.startsWith(earlier.prefix))) waiters.push(waiter);
    });
    return waiters;
  }

  /** A submission ends only after its effect, whose handler may itself write one of its keys. */
  async #waitForAction(requestId: string, ended: Promise<void>): Promise<void> {
    const hasEnded = ended.then(() => true);
    for (let intervalMs = 1; ; intervalMs = Math.min(2 * intervalMs, MAX_POLL_INTERVAL_MS)) {
      const poll = new Promise<boolean>((resolve) => {
        const timer = setTimeout(
          () => resolve(this.#getActionStatus(requestId).then(Boolean, () => false)),
          intervalMs,
        );
        void ended.then(() => clearTimeout(timer));
      });
      if (await Promise.race([hasEnded, poll])) return;
    }
  }
}
