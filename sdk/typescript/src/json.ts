/** JSON text, with exact integers of any size. */

import { HomestateError } from "./errors.js";

/** Starts a string that stands for an integer during a conversion. It is random, so no user's text starts with it. */
const INTEGER_MARKER = crypto.randomUUID();
const MARKED_INTEGER = new RegExp(`"${INTEGER_MARKER}(-?\\d+)"`, "g");
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

/** As `JSON.parse`, but an integer that a number cannot represent safely is a `bigint`. */
export function decodeJson<Document>(text: string): Document {
  // Node.js 20 does not pass a number's text to a reviver.
  if (!/[[:,\s]-?\d{16}|^-?\d{16}/.test(text)) return JSON.parse(text);
  const markedText = text.replace(STRING_OR_NUMBER, (token) =>
    /^-?\d{16,}$/.test(token) && !Number.isSafeInteger(Number(token)) ? `"${INTEGER_MARKER}${token}"` : token,
  );
  return JSON.parse(markedText, (_, value: unknown) =>
    typeof value === "string" && value.startsWith(INTEGER_MARKER) ? BigInt(value.slice(INTEGER_MARKER.length)) : value,
  );
}

/** As `JSON.stringify`, but it writes a `bigint` as an integer, and refuses what that would silently change to `null` or `{}`. */
export function encodeJson(document: unknown): string {
  if (document === null || document === undefined) {
    throw new HomestateError("invalid_input", `the value is ${document}; call delete to remove a key`);
  }
  let hasBigint = false;
  const text = JSON.stringify(document, function (this: Record<string, unknown>, name, value: unknown) {
    // `toJSON` has already turned an invalid date into null.
    const original = this[name];
    const isBinary = value instanceof ArrayBuffer || ArrayBuffer.isView(value);
    if (
      (typeof value === "number" && !Number.isFinite(value)) ||
      isBinary ||
      value instanceof Map ||
      value instanceof Set ||
      value instanceof Promise ||
      (original instanceof Date && value === null)
    ) {
      throw new HomestateError(
        "invalid_input",
        `${name || "the value"} is ${isBinary ? "binary" : original}, which JSON cannot represent`,
      );
    }
    if (typeof value !== "bigint") return value;
    hasBigint = true;
    return INTEGER_MARKER + value;
  });
  return hasBigint ? text.replace(MARKED_INTEGER, "$1") : text;
}

/** Returns what `document` encodes as now. A call that encodes later needs it, because its caller may reuse the object. */
export function copyJson<Document extends object>(document: Document): Document {
  return decodeJson(encodeJson(document));
}
