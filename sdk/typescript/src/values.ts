/** Conversions between items and JavaScript values. */

import { HomestateError } from "./errors.js";
import { encodeJson } from "./json.js";
import type { Item } from "./types.js";

/** A string is stored as its content, bytes as they are, and anything else as its JSON text. */
export type Value = string | Uint8Array | number | bigint | boolean | object;

export function encodeValue(value: Value): { value: string } | { value_base64: string } {
  if (value instanceof Uint8Array) {
    return { value_base64: btoa(Array.from(value, (byte) => String.fromCharCode(byte)).join("")) };
  }
  return { value: typeof value === "string" ? value : encodeJson(value) };
}

function getOnlyVersion(item: Item): Item["versions"][number] | undefined {
  if (item.conflict) {
    const message = `${JSON.stringify(item.key)} is in conflict; read its versions, and write with replaces`;
    throw new HomestateError("conflict", message, { item });
  }
  if (item.versions[0]?.unreadable) {
    throw new HomestateError("internal", `the value of ${JSON.stringify(item.key)} fails authentication`);
  }
  return item.versions[0];
}

/** Returns the only value of `item`, or undefined if it is absent. It throws for a conflict or a binary value. */
export function getText(item: Item): string | undefined {
  const version = getOnlyVersion(item);
  if (typeof version?.value_base64 === "string") {
    throw new HomestateError("invalid_input", `the value of ${JSON.stringify(item.key)} is not UTF-8; call getBytes`);
  }
  return version?.value ?? undefined;
}

/** As `getText`, for any value. */
export function getBytes(item: Item): Uint8Array | undefined {
  const version = getOnlyVersion(item);
  if (typeof version?.value_base64 === "string") {
    return Uint8Array.from(atob(version.value_base64), (character) => character.charCodeAt(0));
  }
  return typeof version?.value === "string" ? new TextEncoder().encode(version.value) : undefined;
}
