/** Runs the effects of a stream, each at most once. */

import { AsyncLocalStorage } from "node:async_hooks";

import { isUnavailable } from "./errors.js";
import { encodeJson } from "./json.js";
import type { Effect, OptionsOf } from "./types.js";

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
}

type Report = OptionsOf<"effect/finish", "effect_id" | "result"> & { result?: unknown };

export interface EffectSource {
  effects: AsyncIterable<PendingEffect>;
  /** At or after the device's reading of the clock of `deadline_uptime_ms`. */
  getUptimeMs(): number;
  finishEffect(report: Report & { effect_id: string }): Promise<unknown>;
  closeStream(): Promise<unknown>;
}

const runningHandler = new AsyncLocalStorage<{ isRunning: boolean }>();

/** A handler must not wait for the end of the running effects. */
export function isInHandler(): boolean {
  return runningHandler.getStore()?.isRunning ?? false;
}

async function callHandler(handler: EffectHandler, effect: Effect): Promise<Report> {
  const context = { isRunning: true };
  try {
    const result = await runningHandler.run(context, handler, effect);
    return { outcome: "succeeded", ...(result instanceof EffectResult ? { ...result } : { result }) };
  } catch (error) {
    const message = error instanceof Error ? error.message : String(error);
    return { outcome: error instanceof EffectFailed ? "failed" : "unknown", result: { error: message.slice(0, 1000) } };
  } finally {
    context.isRunning = false;
  }
}

/** A running effect handler. */
export class EffectWorker {
  readonly #source: EffectSource;
  /**
   * Resolves when the stream has ended and every effect is reported. It rejects if the connection to the daemon is lost, and
   * the daemon then reports the unfinished effects as `unknown`.
   */
  readonly finished: Promise<void>;

  constructor(source: EffectSource, handler: EffectHandler) {
    this.#source = source;
    this.finished = this.#runEffects(handler);
  }

  /** Takes no further effect, and waits for the running ones, unless a handler calls it. */
  async stop(): Promise<void> {
    await Promise.race([this.#source.closeStream(), this.finished]);
    if (!isInHandler()) await this.finished;
  }

  async #runEffects(handler: EffectHandler): Promise<void> {
    const running = new Set<Promise<void>>();
    try {
      for await (const effect of this.#source.effects) {
        const task = this.#runEffect(handler, effect).finally(() => running.delete(task));
        running.add(task);
      }
    } finally {
      await Promise.all(running);
    }
  }

  async #runEffect(handler: EffectHandler, { effect_id, action, deadline_uptime_ms }: PendingEffect): Promise<void> {
    // Nothing may be awaited between this check and the handler's start.
    const isLate = this.#source.getUptimeMs() >= (deadline_uptime_ms ?? Infinity);
    const report: Report = isLate ? { outcome: "not_run" } : await callHandler(handler, action);
    const finish = async (fields: Report) => this.#source.finishEffect({ ...fields, effect_id });
    // The effect has ended, so an invalid result or amount must not change its outcome.
    const describeError = (error: unknown) => ({
      error: `the handler's result is invalid: ${(error as Error).message}`,
    });
    const charged = Number.isSafeInteger(report.charged) && report.charged! >= 0 ? report.charged : undefined;
    await finish(report)
      // The daemon may have closed an idle connection. It stores an effect's outcome only once.
      .catch((error: unknown) => (isUnavailable(error) ? finish(report) : Promise.reject(error)))
      .catch((error: unknown) => {
        if (isUnavailable(error)) throw error;
        const fields = { outcome: report.outcome, charged, result: describeError(error) };
        return finish(fields).catch(() => Promise.reject(error));
      })
      .catch((error: unknown) =>
        process.emitWarning(
          `the outcome ${report.outcome} of ${encodeJson(action.request_id)} is not stored: ${error}`,
        ),
      );
  }
}
