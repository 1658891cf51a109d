import type { Client, ScopeOption } from "./client.js";
import type { Action, ActionGroup, ActionStatus, GroupStatus, Item, ItemList, OptionsOf } from "./types.js";

type PlanClient = Pick<Client<unknown>, "get" | "list" | "submitAction" | "submitGroup">;

/** Records each read, so that the action cannot omit one. */
export class Plan {
  readonly #client: PlanClient;
  /** In the order of the calls, so that a repeated plan has the same content however its reads finish. */
  readonly #reads: Promise<string[]>[] = [];

  constructor(client: PlanClient) {
    this.#client = client;
  }

  get(key: string, options?: ScopeOption): Promise<Item> {
    return this.addRead(this.#client.get(key, options));
  }

  list(prefix: string, options?: ScopeOption): Promise<ItemList> {
    return this.addRead(this.#client.list(prefix, options));
  }

  /** Declares a read that is made elsewhere: an item, a list, or each hit of a search. */
  addRead<Read extends { token: string } | { items: Item[] }>(read: Read | Promise<Read>): Promise<Read> {
    const promise = Promise.resolve(read);
    const listTokens = (result: Read) => ("token" in result ? [result.token] : result.items.map((item) => item.token));
    // A failed read has shown its caller nothing.
    this.#reads.push(promise.then(listTokens, () => []));
    return promise.then((result) => result);
  }

  /** Returns `action` with the plan's reads added. */
  async declareReads(action: Action): Promise<Action> {
    return { ...action, reads: [...(action.reads ?? []), ...(await Promise.all(this.#reads)).flat()] };
  }

  async submitAction(action: Action, options?: OptionsOf<"action/submit", "action">): Promise<ActionStatus> {
    return this.#client.submitAction(await this.declareReads(action), options);
  }

  /** Each action of `group` declares the plan's reads. */
  async submitGroup(group: ActionGroup, options?: OptionsOf<"action/submit-group", "group">): Promise<GroupStatus> {
    const actions = await Promise.all(group.actions.map((action) => this.declareReads(action)));
    return this.#client.submitGroup({ ...group, actions }, options);
  }
}
