/** The cloud service's API. This entry point needs no Node.js module, and no addon. */

import { Client } from "./client.js";
import { HomestateError } from "./errors.js";
import { type HttpOptions, HttpTransport } from "./http.js";
import type { ChangePage, CloudOperations, EventPage, ListEvents, OptionsOf } from "./types.js";

export type { Client, ScopeOption, WatchOptions, WriteOptions } from "./client.js";
export { type ErrorCode, HomestateError } from "./errors.js";
export type { HttpOptions } from "./http.js";
export type { Plan } from "./plan.js";
export type * from "./types.js";
export { getBytes, getText, type Value } from "./values.js";
export { verifyWebhook, type WebhookEvent } from "./webhooks.js";

const EVENTS_PATH = "/v1/events";
const EVENT_WAIT_S = 20;

export interface CloudOptions extends HttpOptions {
  /** The HTTP addresses of one or more nodes, or of their load balancer, such as `https://state.example.com`. */
  urls: string | string[];
}

export class CloudClient {
  readonly #transport: HttpTransport;

  constructor(options: CloudOptions) {
    this.#transport = new HttpTransport([options.urls ?? []].flat(), options);
  }

  /** It sends no request. */
  openHousehold(household: string): HouseholdClient {
    if (typeof household !== "string" || !/^[\w-]+$/.test(household)) {
      throw new HomestateError("invalid_input", `household ${JSON.stringify(household)} is not an id`);
    }
    return new HouseholdClient(this.#transport, household);
  }

  /** Reads one page of the events of every household. */
  async readEvents(parameters: ListEvents = {}): Promise<EventPage> {
    return (await this.#transport.post(EVENTS_PATH, parameters)) as EventPage;
  }

  /**
   * Yields the pages of the event feed until `signal` aborts, across any failure of a node. Save each page's `cursor` once you
   * have handled it, and pass it as `after` to resume. Events come at least once.
   */
  async *followEvents({
    signal,
    ...parameters
  }: ListEvents & { signal?: AbortSignal } = {}): AsyncGenerator<EventPage> {
    for (let after = parameters.after; !signal?.aborted;) {
      const request = { wait_s: after ? EVENT_WAIT_S : 0, ...parameters, after };
      const page = (await this.#transport.post(EVENTS_PATH, request, Infinity, signal).catch((error: unknown) => {
        if (!signal?.aborted) throw error;
      })) as EventPage | undefined;
      if (page && (page.events.length > 0 || page.reset || page.cursor !== after)) yield page;
      after = page?.cursor;
    }
  }
}

/** One household, as the cloud service or as the member that the token names. */
export class HouseholdClient extends Client<CloudOperations> {
  readonly #transport: HttpTransport;
  readonly #base: string;

  constructor(
    transport: HttpTransport,
    readonly household: string,
  ) {
    super();
    this.#transport = transport;
    this.#base = `/v1/households/${household}`;
  }

  protected execute(name: string, parameters: object): Promise<unknown> {
    return this.#transport.execute(this.#base, name, parameters);
  }

  protected readChangePages(parameters: OptionsOf<"changes">, signal?: AbortSignal): AsyncIterable<ChangePage> {
    return this.#transport.readChangePages(this.#base, parameters, signal);
  }
}
