/** What an embedded device, a daemon and a household in the cloud have in common. */

import { copyJson } from "./json.js";
import { Plan } from "./plan.js";
import type {
  Action,
  ActionGroup,
  ActionStatus,
  ArgumentsOf,
  ChangePage,
  DeviceOperations,
  GroupStatus,
  Item,
  ItemList,
  OptionsOf,
  ResultOf,
} from "./types.js";
import { encodeValue, type Value } from "./values.js";
import { WriteQueue } from "./write-order.js";

export interface ScopeOption {
  /** By default the default scope. */
  scope?: string;
}

export interface WriteOptions extends Omit<OptionsOf<"delete", "key">, "replaces"> {
  /** An item, a list or the token of one. The write supersedes exactly what that read saw. */
  replaces?: { token: string } | string;
}

export interface WatchOptions extends OptionsOf<"changes", "prefix"> {
  /** Ends the iteration. */
  signal?: AbortSignal;
}

function convertWriteOptions({ replaces, ...options }: WriteOptions): OptionsOf<"delete", "key"> {
  return { ...options, replaces: typeof replaces === "object" ? replaces.token : replaces };
}

export abstract class Client<Operations> {
  readonly #writeQueue = new WriteQueue((request_id) => this.execute("action/status", { request_id }));

  protected abstract execute(name: string, parameters: object): Promise<unknown>;

  /** Yields the pages of `changes` without end, beginning with that of `parameters`. */
  protected abstract readChangePages(parameters: OptionsOf<"changes">, signal?: AbortSignal): AsyncIterable<ChangePage>;

  protected executeInOrder(
    name: string,
    parameters: object,
    execute = (saved: object) => this.execute(name, saved),
  ): Promise<unknown> {
    // A submission that waits long takes several requests.
    return this.#writeQueue.run(name, name.startsWith("action/submit") ? copyJson(parameters) : parameters, execute);
  }

  protected executeTyped<Name extends keyof DeviceOperations>(
    name: Name,
    parameters: OptionsOf<Name>,
  ): Promise<ResultOf<DeviceOperations, Name>> {
    return this.executeInOrder(name, parameters) as Promise<ResultOf<DeviceOperations, Name>>;
  }

  /** Executes any operation of the HTTP API, such as `budget/show`. */
  async call<Name extends keyof Operations & string>(
    name: Name,
    ...[parameters]: ArgumentsOf<Operations, Name>
  ): Promise<ResultOf<Operations, Name>> {
    return (await this.executeInOrder(name, parameters ?? {})) as ResultOf<Operations, Name>;
  }

  /** An absent key has no versions, and still has a token. */
  async get(key: string, options: ScopeOption = {}): Promise<Item> {
    return this.executeTyped("get", { ...options, key });
  }

  /** Reads every page. */
  async list(prefix = "", options: ScopeOption = {}): Promise<ItemList> {
    const items = [];
    const iterator = this.iterateItems(prefix, options);
    for (let step = await iterator.next(); ; step = await iterator.next()) {
      if (step.done) return { items, token: step.value };
      items.push(step.value);
    }
  }

  /** As `list`, with one page of `limit` items in memory at a time. The generator's return value is the token. */
  async *iterateItems(prefix = "", options: OptionsOf<"list", "prefix" | "page"> = {}): AsyncGenerator<Item, string> {
    for (let page: string | null | undefined; ;) {
      const result = await this.executeTyped("list", { ...options, prefix, page });
      yield* result.items;
      if (result.token) return result.token;
      page = result.next_page;
    }
  }

  /**
   * Saves durably, and returns the version. Without `replaces` or `overwrite`, a write that would supersede another writer's
   * version throws `conflict`.
   */
  async put(key: string, value: Value, options: WriteOptions = {}): Promise<string> {
    return (await this.executeTyped("put", { ...convertWriteOptions(options), key, ...encodeValue(value) })).version;
  }

  async delete(key: string, options: WriteOptions = {}): Promise<string> {
    return (await this.executeTyped("delete", { ...convertWriteOptions(options), key })).version;
  }

  /** Saves `writes`, which become visible together on every replica, and returns their versions. */
  async write(writes: OptionsOf<"write">["writes"], options: OptionsOf<"write", "writes"> = {}): Promise<string[]> {
    return (await this.executeTyped("write", { ...options, writes })).versions;
  }

  /**
   * Yields the changes under `prefix` that follow `after`, which is a list's token or a page's `cursor`. Without it, the first
   * page is empty and has the current cursor. After a page with `reset`, list the prefix again.
   */
  async *watch(prefix = "", { signal, ...options }: WatchOptions = {}): AsyncGenerator<ChangePage> {
    let isFirst = true;
    try {
      for await (const page of this.readChangePages({ ...options, prefix }, signal)) {
        if (signal?.aborted) return;
        if (page.items.length > 0 || page.reset || (isFirst && !options.after)) yield page;
        isFirst = false;
      }
    } catch (error) {
      if (!signal?.aborted) throw error;
    }
  }

  /** Starts recording reads for an action. */
  beginPlan(): Plan {
    return new Plan(this);
  }

  /** Waits for the decision and for a device's effect. A retry with the same content returns the same decision. */
  async submitAction(action: Action, options: OptionsOf<"action/submit", "action"> = {}): Promise<ActionStatus> {
    return this.executeTyped("action/submit", { ...options, action });
  }

  /** As `submitAction`, for actions that all commit, or none does. */
  async submitGroup(group: ActionGroup, options: OptionsOf<"action/submit-group", "group"> = {}): Promise<GroupStatus> {
    return this.executeTyped("action/submit-group", { ...options, group });
  }

  async getActionStatus(requestId: string): Promise<ActionStatus> {
    return this.executeTyped("action/status", { request_id: requestId });
  }

  /** Reads one page of `action/list` at a time. */
  async *iterateActions(options: OptionsOf<"action/list", "page"> = {}): AsyncGenerator<ActionStatus> {
    let page: string | null | undefined;
    do {
      const result = await this.executeTyped("action/list", { ...options, page });
      yield* result.actions;
      page = result.next_page;
    } while (page);
  }
}
