import { Webhook } from "standardwebhooks";

import { HomestateError } from "./errors.js";
import { decodeJson } from "./json.js";
import type { Effect } from "./types.js";

export interface WebhookEvent {
  /** The same on every attempt. Deduplicate by it. */
  id: string;
  type: "action.committed";
  timestamp: string;
  data: Effect & { household: string };
}

/**
 * Checks the signature and the time of a webhook, and returns its content. `body` is the request's exact body, and `secret`
 * a line of the target's `secret_file`. It throws `unauthenticated` for any other request.
 */
export function verifyWebhook(
  body: string | Uint8Array,
  headers: Headers | Record<string, string | string[] | undefined>,
  secret: string,
): WebhookEvent {
  if (typeof body !== "string" && !(body instanceof Uint8Array)) {
    throw new HomestateError("invalid_input", "body must be the request's text or bytes, and not its parsed JSON");
  }
  const entries = headers instanceof Headers ? [...headers] : Object.entries(headers);
  const fields = Object.fromEntries(entries.map(([name, value]) => [name.toLowerCase(), String(value ?? "")]));
  const webhook = new Webhook(secret.trim());
  try {
    const text = typeof body === "string" ? body : new TextDecoder().decode(body);
    webhook.verify(text, fields);
    return { ...decodeJson<WebhookEvent>(text), id: fields["webhook-id"]! };
  } catch (cause) {
    throw new HomestateError("unauthenticated", `the webhook is not authentic: ${(cause as Error).message}`, { cause });
  }
}
