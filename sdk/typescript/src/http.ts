/** Requests and event streams, with retries on the other addresses. It needs only `fetch`. */

import type { EventSourceMessage } from "eventsource-parser";
import { EventSourceParserStream } from "eventsource-parser/stream";

import { HomestateError, isUnavailable, parseError } from "./errors.js";
import { readPaths } from "./generated/device.js";
import { decodeJson, encodeJson } from "./json.js";
import type { ChangePage, Item } from "./types.js";

/** A retry of these has no second effect, because of an id in their parameters. */
const IDEMPOTENT_OPERATIONS = new Set([
  "action/cancel",
  "action/explain",
  "action/refund",
  "action/submit",
  "action/submit-group",
  "effect/finish",
  "scope/create",
]);
/** These operations become idempotent with an optional parameter, which has this name. */
const ID_PARAMETERS = new Map([
  ["budget/transfer", "transfer_id"],
  ["delete", "request_id"],
  ["put", "request_id"],
  ["write", "request_id"],
]);
/** The `fetch` of Node.js waits 300 s for a response, so a longer wait for a decision takes several requests. */
const MAX_WAIT_S = 240;
/** The server refuses a longer `timeout_s`. */
const MAX_TIMEOUT_S = 7 * 86_400;
const MIN_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 2000;
/** A stream sends a comment every 15 s. */
const STREAM_IDLE_TIMEOUT_MS = 45_000;
/** After the event loop was blocked, expired timers run before the sockets are read. So a timeout is confirmed this much later. */
const TIMEOUT_GRACE_MS = 100;

export interface HttpOptions {
  /** The bearer token, or a function that returns the current one for each attempt. */
  token: string | (() => string | Promise<string>);
  /** How long to retry a call that is safe to repeat. By default 60,000; 0 disables retries. A feed retries without end. */
  retryTimeoutMs?: number;
  /** How long one attempt may take, beyond the `timeout_s` or `wait_s` that it asks for. By default 30,000. */
  attemptTimeoutMs?: number;
}

interface TransportOptions extends HttpOptions {
  /** Is sent as `Homestate-Session`, and identifies a daemon's client as a writer. */
  session?: string;
}

export interface EventStream {
  headers: Headers;
  events: AsyncIterable<EventSourceMessage>;
}

/** Takes the error of `fetch`, whose cause has a code of OpenSSL or Node.js. */
function isCertificateError(error: unknown): boolean {
  return /CERT|LEAF_SIGNATURE/.test(String((error as { cause?: { code?: unknown } } | undefined)?.cause?.code));
}

class TimeoutError extends Error {}

/** Reports whether `error` is of a request that had no answer within its timeout. */
export function isTimeout(error: unknown): boolean {
  return error instanceof HomestateError && error.cause instanceof TimeoutError;
}

function buildUnavailableError(url: string, cause: unknown): HomestateError {
  const reason = cause instanceof Error && cause.cause instanceof Error ? cause.cause : cause;
  const advice = isCertificateError(cause)
    ? "; NODE_EXTRA_CA_CERTS must name the cluster's ca.pem, and the URL a host in the node's certificate"
    : "";
  return new HomestateError("unavailable", `the request to ${url} failed: ${reason}${advice}`, { cause });
}

function sleep(durationMs: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const finish = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", finish);
      resolve();
    };
    const timer = setTimeout(finish, durationMs);
    signal?.addEventListener("abort", finish);
  });
}

export class HttpTransport {
  readonly #urls: string[];
  readonly #options: TransportOptions;
  readonly #findUrl: (() => Promise<string>) | undefined;
  /** Of the address that last worked. */
  #urlIndex: number;

  /** `findUrl` precedes each attempt, and returns the current address of a server that moves. */
  constructor(urls: string[], options: TransportOptions, findUrl?: () => Promise<string>) {
    const invalidUrl = urls.find((url) => !/^https?:\/\//.test(url) || !URL.canParse(url));
    if (urls.length === 0 || invalidUrl !== undefined) {
      throw new HomestateError(
        "invalid_input",
        `expected URLs that start with http:// or https://, got ${JSON.stringify(urls)}`,
      );
    }
    this.#urls = urls.map((url) => url.replace(/\/+$/, ""));
    this.#options = options;
    this.#findUrl = findUrl;
    this.#urlIndex = Math.floor(Math.random() * urls.length);
  }

  /** Executes the operation `name` under the path `base`. */
  async execute(base: string, name: string, parameters: object): Promise<unknown> {
    const { timeout_s = 0, offline } = parameters as { timeout_s?: number; offline?: boolean };
    if (name.startsWith("action/submit") && !offline && timeout_s > MAX_WAIT_S && timeout_s <= MAX_TIMEOUT_S) {
      const startedAtMs = performance.now();
      const status = await this.execute(base, name, { ...parameters, timeout_s: MAX_WAIT_S });
      const waitedS = (performance.now() - startedAtMs) / 1000;
      // The server ends a wait early for a hold that it will not outlast.
      if ((status as { state: string }).state !== "held" || waitedS < MAX_WAIT_S || waitedS >= timeout_s) return status;
      return this.execute(base, name, { ...parameters, timeout_s: timeout_s - waitedS });
    }
    const retryTimeoutMs = this.#options.retryTimeoutMs ?? 60_000;
    const idName = ID_PARAMETERS.get(name);
    const needsId = idName && retryTimeoutMs > 0 && !(parameters as Record<string, unknown>)[idName];
    const isRead = readPaths.includes(`/v1/${name}`);
    const isSafe = idName !== undefined || IDEMPOTENT_OPERATIONS.has(name) || isRead;
    const body = needsId ? { ...parameters, [idName]: crypto.randomUUID() } : parameters;
    return this.post(`${base}/${name}`, body, isSafe ? undefined : 0, undefined, !isRead);
  }

  /** `parameters` must be safe to repeat, unless `retryTimeoutMs` is 0. */
  post(
    path: string,
    parameters: object,
    retryTimeoutMs = this.#options.retryTimeoutMs ?? 60_000,
    signal?: AbortSignal,
    isWrite = false,
  ): Promise<unknown> {
    const { timeout_s, wait_s, wait } = parameters as { timeout_s?: number; wait_s?: number; wait?: boolean };
    const defaultWaitS = wait || path.endsWith("/sync") ? 60 : 0;
    const timeoutMs =
      (this.#options.attemptTimeoutMs ?? 30_000) + 1000 * Math.max(0, timeout_s ?? wait_s ?? defaultWaitS);
    const body = encodeJson(parameters);
    let mayHaveRun = false;
    return this.#retry(retryTimeoutMs, signal, async (baseUrl) => {
      const attempt = new Attempt(timeoutMs, signal);
      try {
        const response = await this.#send(baseUrl + path, { method: "POST", body, signal: attempt.signal });
        return await response
          .text()
          .then(decodeJson)
          .catch((cause: unknown) => Promise.reject(buildUnavailableError(baseUrl + path, cause)));
      } catch (error) {
        mayHaveRun ||= isWrite && isUnavailable(error) && !isConnectionRefused(error);
        throw error;
      } finally {
        attempt.finish();
      }
    }).catch((cause: unknown) => {
      // These codes state that nothing has changed, and precede the lookup of an earlier attempt.
      const isRefused =
        cause instanceof HomestateError && ["unauthenticated", "permission_denied"].includes(cause.code);
      if (!(mayHaveRun && isRefused)) throw cause;
      throw new HomestateError(
        "unavailable",
        `an attempt may have taken effect, and its retry failed: ${cause.message}`,
        { cause },
      );
    });
  }

  /** The stream's `events` throw `unavailable` if the connection fails or stays silent. */
  openStream(path: string, parameters: object, retryTimeoutMs: number, signal?: AbortSignal): Promise<EventStream> {
    const entries = Object.entries(parameters).filter(([, value]) => value !== undefined && value !== null);
    const query = new URLSearchParams(entries.map(([name, value]): [string, string] => [name, String(value)]));
    return this.#retry(retryTimeoutMs, signal, async (baseUrl) => {
      const attempt = new Attempt(this.#options.attemptTimeoutMs ?? 30_000, signal);
      try {
        const response = await this.#send(`${baseUrl}${path}?${query}`, { signal: attempt.signal });
        return { headers: response.headers, events: parseEvents(response, attempt, baseUrl + path) };
      } catch (error) {
        attempt.finish();
        throw error;
      }
    });
  }

  /** Follows `changes/stream` under `base`, and resumes it after each failure. */
  async *readChangePages(
    base: string,
    parameters: { after?: string | null },
    signal?: AbortSignal,
  ): AsyncGenerator<ChangePage> {
    for (let after = parameters.after; ; await sleep(MIN_BACKOFF_MS + Math.random() * 500, signal)) {
      const { events } = await this.openStream(`${base}/changes/stream`, { ...parameters, after }, Infinity, signal);
      let items: Item[] = [];
      try {
        for await (const { event, data, id } of events) {
          if (event === "item") items.push(JSON.parse(data));
          if (event === "error") throw parseError(data);
          if ((event === "checkpoint" || event === "reset") && id) {
            after = id;
            yield { items, cursor: id, has_more: JSON.parse(data).has_more, reset: event === "reset" };
            items = [];
          }
        }
      } catch (error) {
        if (!isUnavailable(error)) throw error;
        this.#urlIndex = (this.#urlIndex + 1) % this.#urls.length;
      }
    }
  }

  async #send(url: string, request: RequestInit): Promise<Response> {
    const { token, session } = this.#options;
    const authorization = `Bearer ${(typeof token === "string" ? token : await token()).trim()}`;
    const headers = new Headers({ authorization, "content-type": "application/json" });
    if (session) headers.set("homestate-session", session);
    const rejectAsUnavailable = (cause: unknown) => Promise.reject(buildUnavailableError(url, cause));
    const response = await fetch(url, { ...request, headers }).catch(rejectAsUnavailable);
    if (response.ok) return response;
    const text = await response.text().catch(rejectAsUnavailable);
    // A proxy answers with a body of its own.
    const code = [408, 429, 502, 503, 504].includes(response.status) ? "unavailable" : "internal";
    throw parseError(text) ?? new HomestateError(code, `${url} answered ${response.status}: ${text.slice(0, 200)}`);
  }

  async #retry<T>(
    timeoutMs: number,
    signal: AbortSignal | undefined,
    run: (baseUrl: string) => Promise<T>,
  ): Promise<T> {
    const deadlineMs = performance.now() + timeoutMs;
    const untrustedUrlIndexes = new Set<number>();
    for (let failureCount = 0; ; failureCount++) {
      signal?.throwIfAborted();
      const urlIndex = this.#urlIndex;
      try {
        return await run((await this.#findUrl?.()) ?? this.#urls[urlIndex]!);
      } catch (error) {
        if (isCertificateError((error as Error | undefined)?.cause)) untrustedUrlIndexes.add(urlIndex);
        if (!isUnavailable(error) || untrustedUrlIndexes.size === this.#urls.length) throw error;
        if (this.#urlIndex === urlIndex) this.#urlIndex = (urlIndex + 1) % this.#urls.length;
        const backoffMs = Math.min(MAX_BACKOFF_MS, MIN_BACKOFF_MS * 2 ** failureCount) * (0.5 + Math.random() / 2);
        if (performance.now() + backoffMs >= deadlineMs) throw error;
        await sleep(backoffMs, signal);
      }
    }
  }
}

function isConnectionRefused(error: unknown): boolean {
  const { code, cause } = (error ?? {}) as { code?: unknown; cause?: unknown };
  return code === "ECONNREFUSED" || (cause !== undefined && isConnectionRefused(cause));
}

/** Aborts one request at a timeout, or with the caller's signal. */
class Attempt {
  readonly #controller = new AbortController();
  readonly #callerSignal: AbortSignal | undefined;
  readonly #abort = () => this.#controller.abort();
  #timer: ReturnType<typeof setTimeout> | undefined;
  readonly signal = this.#controller.signal;

  constructor(timeoutMs: number, callerSignal?: AbortSignal) {
    this.#callerSignal = callerSignal;
    callerSignal?.addEventListener("abort", this.#abort);
    this.setTimeout(timeoutMs);
  }

  setTimeout(timeoutMs: number): void {
    clearTimeout(this.#timer);
    const abort = () => this.#controller.abort(new TimeoutError(`no answer within ${timeoutMs} ms`));
    this.#timer = setTimeout(() => (this.#timer = setTimeout(abort, TIMEOUT_GRACE_MS)), timeoutMs);
  }

  finish(): void {
    clearTimeout(this.#timer);
    this.#callerSignal?.removeEventListener("abort", this.#abort);
  }

  cancel(): void {
    this.finish();
    this.#abort();
  }
}

async function* parseEvents(response: Response, attempt: Attempt, url: string): AsyncGenerator<EventSourceMessage> {
  const extendTimeout = () => attempt.setTimeout(STREAM_IDLE_TIMEOUT_MS);
  const parser = new EventSourceParserStream({ onComment: extendTimeout });
  extendTimeout();
  try {
    for await (const event of response.body!.pipeThrough(new TextDecoderStream()).pipeThrough(parser)) {
      extendTimeout();
      yield event;
    }
  } catch (cause) {
    throw buildUnavailableError(url, cause);
  } finally {
    attempt.cancel();
  }
}
