/** Runs the effects of a stream, each at most once. */

import { AsyncLocalStorage } from "node:async_hooks";
import { dirname } from "node:path";
import { setTimeout } from "node:timers/promises";
import { inspect, types } from "node:util";

import { type HandlerLock, loadAddon } from "./addon.js";
import { type HomestateError, isUnavailable } from "./errors.js";
import { encodeJson } from "./json.js";
import type { Effect, OptionsOf } from "./types.js";

const REOPEN_INTERVAL_MS = 250;

/** Throw it from a handler only if certainly nothing has happened. The action is refunded. */
export class EffectFailed extends Error {
  override readonly name = "EffectFailed";
}

/** Return it from a handler to report the amount that was really charged. */
export class EffectResult {
  constructor(
    readonly result: unknown,
    readonly charged?: number,
  ) {}
}

/** A return is `succeeded`, with the value as the result. `EffectFailed` is `failed`, and any other exception is `unknown`. */
export type EffectHandler = (effect: Effect) => unknown;

export interface EffectOptions {
  /** By default every kind. */
  kind?: string;
  /** While this many effects run, gated actions stay held. By default 16. */
  max_running?: number;
  /** Extends the 10 minutes after which an unfinished effect is `unknown`. */
  extra_timeout_s?: number;
}

export interface PendingEffect {
  effect_id: string;
  action: Effect;
  deadline_uptime_ms: number | null;
  lock_path: string | null;
}

type Report = OptionsOf<"effect/finish", "effect_id" | "result"> & { result?: unknown };

export interface EffectStream {
  effects: AsyncIterable<PendingEffect>;
  /** Returns the directory of `lockPath` in this process, or undefined if the daemon may have another file system. */
  getDirectory(lockPath: string): string | undefined;
  /** At or after the device's reading of the clock of `deadline_uptime_ms`. */
  getUptimeMs(): number;
  /** Present if the stream can end by itself. It returns the next one, or undefined while the daemon is unavailable. */
  reopen?(): Promise<EffectStream | undefined>;
}

const runningHandler = new AsyncLocalStorage<{ isRunning: boolean }>();

/** A handler must not wait for the end of the running effects. */
export function isInHandler(): boolean {
  return runningHandler.getStore()?.isRunning ?? false;
}

export function validateHandler(handler: EffectHandler): void {
  if (typeof handler !== "function") throw new TypeError(`handler must be a function, not ${typeof handler}`);
  if (types.isGeneratorFunction(handler)) throw new TypeError("handler must be a function without `yield`");
}

/**
 * Makes the store refuse a report of `failed` or `not_run`, also after a daemon's restart or the effect's timeout. It returns
 * null if the store may already have such a report, and undefined if no lock is possible.
 */
function acquireLock(stream: EffectStream, { lock_path, action }: PendingEffect): HandlerLock | null | undefined {
  if (!lock_path) return undefined;
  const directory = stream.getDirectory(lock_path);
  try {
    const lock = loadAddon().acquireHandlerLock(directory ?? dirname(lock_path), action.request_id);
    return lock ?? (directory === undefined ? undefined : null);
  } catch (error) {
    if (directory !== undefined) process.emitWarning(`the effect handler runs without locking ${lock_path}: ${error}`);
    return undefined;
  }
}

/** A handler may throw any value. */
function describeError(error: unknown): string {
  try {
    return String(error instanceof Error ? error.message : error);
  } catch {
    return inspect(error, { customInspect: false });
  }
}

async function callHandler(handler: EffectHandler, effect: Effect): Promise<Report> {
  const context = { isRunning: true };
  try {
    const result = await runningHandler.run(context, handler, effect);
    if (types.isGeneratorObject(result))
      throw new TypeError("the handler returned a generator, whose body has not run");
    return { outcome: "succeeded", ...(result instanceof EffectResult ? { ...result } : { result }) };
  } catch (error) {
    const message = describeError(error);
    return { outcome: error instanceof EffectFailed ? "failed" : "unknown", result: { error: message.slice(0, 1000) } };
  } finally {
    context.isRunning = false;
  }
}

/** A running effect handler. That of a daemon's client follows the daemon's restarts. */
export class EffectWorker {
  readonly #streamId: string;
  readonly #execute: (name: string, parameters: object) => Promise<unknown>;
  readonly #handler: EffectHandler;
  #isStopping = false;
  /**
   * Resolves after `stop` or the closing of an embedded device, when every effect is reported. It rejects, with a process
   * warning, if the daemon refuses the stream.
   */
  readonly finished: Promise<void>;

  constructor(
    stream: EffectStream,
    streamId: string,
    execute: (name: string, parameters: object) => Promise<unknown>,
    handler: EffectHandler,
  ) {
    this.#streamId = streamId;
    this.#execute = execute;
    this.#handler = handler;
    this.finished = this.#runStreams(stream);
    this.finished.catch((error: unknown) => process.emitWarning(`the effect handler has stopped: ${error}`));
  }

  /** Takes no further effect, and waits for the running ones, unless a handler calls it. */
  async stop(): Promise<void> {
    this.#isStopping = true;
    await Promise.race([this.#closeStream(), this.finished]);
    if (!isInHandler()) await this.finished;
  }

  /** The stream of an unavailable daemon ends by itself. */
  async #closeStream(): Promise<void> {
    await this.#execute("effect/close", { stream_id: this.#streamId }).catch(ignoreUnavailability);
  }

  async #runStreams(stream: EffectStream): Promise<void> {
    const running = new Set<Promise<void>>();
    const receiveEffects = async (current: EffectStream) => {
      for await (const effect of current.effects) {
        const task = this.#runEffect(current, effect).finally(() => running.delete(task));
        running.add(task);
      }
    };
    try {
      await receiveEffects(stream).catch(ignoreUnavailability);
      while (stream.reopen && !this.#isStopping) {
        // The next stream has `max_running` slots of its own.
        await Promise.all([...running, setTimeout(REOPEN_INTERVAL_MS)]);
        const next = this.#isStopping ? undefined : await stream.reopen();
        if (!next) continue;
        // `stop` may have closed the stream before it was open.
        await Promise.all([receiveEffects(next).catch(ignoreUnavailability), this.#isStopping && this.#closeStream()]);
      }
    } finally {
      await Promise.all(running);
    }
  }

  async #runEffect(stream: EffectStream, effect: PendingEffect): Promise<void> {
    const lock = acquireLock(stream, effect);
    // Nothing may be awaited between this check and the handler's start.
    const isLate = lock === null || stream.getUptimeMs() >= (effect.deadline_uptime_ms ?? Infinity);
    const report: Report = isLate ? { outcome: "not_run" } : await callHandler(this.#handler, effect.action);
    lock?.release();
    const name = encodeJson(effect.action.request_id);
    // The effect has ended, so an invalid result or amount changes no other part of its report.
    if (!isValidCharge(report.charged ?? 0)) {
      process.emitWarning(`charged ${report.charged} of ${name} is no whole amount, so its declared spend is charged`);
      report.charged = undefined;
    }
    await this.#storeReport(effect, report)
      .catch((error: unknown) => {
        if (isUnavailable(error)) throw error;
        const result = { error: `the handler's result is invalid: ${(error as Error).message}` };
        return this.#storeReport(effect, { ...report, result }).catch(() => Promise.reject(error));
      })
      .catch((error: unknown) =>
        process.emitWarning(`the outcome ${report.outcome} of ${name} is not stored: ${error}`),
      );
  }

  async #storeReport({ effect_id, action }: PendingEffect, report: Report): Promise<void> {
    const finish = () => this.#execute("effect/finish", { ...report, effect_id });
    await finish()
      // The daemon may have closed an idle connection. It stores an effect's outcome only once.
      .catch((error: unknown) => (isUnavailable(error) ? finish() : Promise.reject(error)))
      .catch((error: unknown) => {
        // After a restart or the loss of the stream, the daemon has recorded `unknown`.
        if ((error as HomestateError).code !== "not_found" || report.outcome === "unknown") throw error;
        return this.#execute("action/report", { request_id: `${action.device}:${action.request_id}`, report });
      });
  }
}

function isValidCharge(amount: number | bigint): boolean {
  return (typeof amount === "bigint" || Number.isSafeInteger(amount)) && amount >= 0;
}

function ignoreUnavailability(error: unknown): void {
  if (!isUnavailable(error)) throw error;
}
