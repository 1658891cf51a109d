import type { Client, ScopeOption } from "./client.js";
import { copyJson } from "./json.js";
import type { Action, ActionGroup, ActionStatus, GroupStatus, Item, ItemList, OptionsOf } from "./types.js";

type PlanClient = Pick<Client<unknown>, "get" | "list" | "submitAction" | "submitGroup">;

/** Records each read, so that the action cannot omit one. */
export class Plan {
  readonly #client: PlanClient;
  /** In the order of the calls, so that a repeated plan has the same content however its reads finish. */
  readonly #reads: (string[] | Promise<string[]>)[] = [];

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
    const index = this.#reads.length;
    // A failed read has shown its caller nothing.
    this.#reads.push(
      promise.then(
        (result) => (this.#reads[index] = listTokens(result)),
        () => (this.#reads[index] = []),
      ),
    );
    return promise.then((result) => result);
  }

  /** Returns a copy of `action` with the plan's reads added. */
  async declareReads(action: Action): Promise<Action> {
    return this.#callWithTokens(action, addTokens);
  }

  async submitAction(action: Action, options?: OptionsOf<"action/submit", "action">): Promise<ActionStatus> {
    return this.#callWithTokens({ action, options }, (copy, tokens) =>
      this.#client.submitAction(addTokens(copy.action, tokens), copy.options),
    );
  }

  /** Each action of `group` declares the plan's reads. */
  async submitGroup(group: ActionGroup, options?: OptionsOf<"action/submit-group", "group">): Promise<GroupStatus> {
    return this.#callWithTokens({ group, options }, (copy, tokens) => {
      const actions = copy.group.actions.map((action) => addTokens(action, tokens));
      return this.#client.submitGroup({ ...copy.group, actions }, copy.options);
    });
  }

  /** Unless a read is unfinished, it calls `consume` at once, so that a submission precedes the client's later writes. */
  async #callWithTokens<Input extends object, Result>(
    input: Input,
    consume: (copy: Input, tokens: string[]) => Result | Promise<Result>,
  ): Promise<Result> {
    const [copy, reads] = [copyJson(input), this.#reads];
    return consume(copy, (reads.every(Array.isArray) ? (reads as string[][]) : await Promise.all(reads)).flat());
  }
}

function addTokens(action: Action, tokens: string[]): Action {
  return { ...action, reads: [...(action.reads ?? []), ...tokens] };
}
