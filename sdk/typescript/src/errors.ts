import type { Item, Schemas } from "./types.js";

/** `locked` means that another process or handle has the store open. */
export type ErrorCode = Schemas["ErrorCode"] | "locked";

/** A failed call. A held or refused action is a result, and not an error. */
export class HomestateError extends Error {
  override readonly name = "HomestateError";
  /** The current item, if a write would have superseded a version that it has not read. */
  readonly item: Item | undefined;

  constructor(
    readonly code: ErrorCode,
    message: string,
    options: { item?: Item; cause?: unknown } = {},
  ) {
    super(message, options);
    this.item = options.item;
  }
}

/** Returns the error that `text` is the JSON of, or undefined if it is not from homestate. */
export function parseError(text: string): HomestateError | undefined {
  try {
    const { code, error, item } = JSON.parse(text);
    return typeof code === "string" && typeof error === "string"
      ? new HomestateError(code as ErrorCode, error, { item })
      : undefined;
  } catch {
    return undefined;
  }
}

export function isUnavailable(error: unknown): boolean {
  return error instanceof HomestateError && error.code === "unavailable";
}
