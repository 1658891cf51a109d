// The wording of amounts, times and action states.

import { CURRENCY_EXPONENTS } from "./currencies.js";

const REASONS = {
  stale_read: "Something it relied on changed after it was planned.",
  conflict: "It relied on an item that has conflicting versions.",
  missing_read: "It was planned without checking what the policy requires.",
  missing_spend: "It did not say what it costs.",
  no_grant: "The household has not given permission for it.",
  over_budget: "The budget does not have enough left.",
  duplicate: "The same thing was already done.",
  expired: "It waited too long and expired.",
  cancelled: "It was cancelled.",
  policy: "The household's policy does not allow it.",
  unavailable: "The cloud was not reachable, and it asked not to wait.",
  needs_gate: "It waits for the cloud to confirm that its plan is still current.",
  insufficient_share: "It costs more than this device may spend offline, so it waits for the cloud.",
  stale_copy: "This device has been offline too long to decide, so it waits for the cloud.",
  store_restored: "This device was restored or copied and must synchronize first.",
  no_handler: "No program on this device is ready to run it.",
  fresh_from: "It waits for another device to synchronize.",
  escrow_recall: "It waits for other devices to return their offline money.",
  cloud_restored: "The cloud was restored and waits for the devices to upload what it lost.",
  awaiting_archive: "It runs once the cloud has archived it.",
  queue_full: "Too many actions are waiting.",
  needs_approval: "It waits for an approval.",
  denied: "An approver has denied it.",
  dependency: "It waits for another action.",
  dependency_failed: "An action that it depends on did not succeed.",
  scheduled: "It waits for its time.",
  group_failed: "Another action of its group did not succeed.",
  cancelling: "It waits for the cloud to confirm its cancellation.",
};

const OUTCOMES = { succeeded: "It ran", failed: "It did not take effect", not_run: "It never started" };

/** Returns the badge and the explanation of an action, or null if it needs no attention. `isDismissed` takes a label. */
export function describeAction(action, isDismissed = () => false) {
  const buildNotice = (rank, label, tone, text) => (isDismissed(label) ? null : { rank, label, tone, text, isDismissible: true });
  const reason = REASONS[action.reason] ?? action.detail ?? action.reason;
  if (action.outcome === "unknown") {
    const text = "It started, but whether it took effect is not known. It stays charged and will not run again.";
    return { rank: 0, label: "Unknown", tone: "bad", text };
  }
  if (action.reason === "not_cancelled" && !isDismissed("Not cancelled")) {
    const cost = ["failed", "not_run"].includes(action.outcome) ? "but it did not take effect" : "and any cost is charged";
    const text = `The cancellation came too late: it had already been committed, ${cost}.`;
    return buildNotice(0, "Not cancelled", "bad", text);
  }
  if (action.overcharged && !isDismissed("Overcharged")) return buildNotice(1, "Overcharged", "bad", "It cost more than it had declared.");
  if (action.contested) {
    const outcome = OUTCOMES[action.outcome] ?? "It was committed";
    const verb = action.contested_cause === "unverifiable" ? "may have arrived" : "arrived";
    const text = `${outcome}. A change made at the same time on another device ${verb} later. Check that it is still right.`;
    return buildNotice(1, "Contested", "warning", text);
  }
  if (action.state === "held") return { rank: 2, label: "Held", tone: "warning", text: reason };
  if (action.state === "refused") return buildNotice(3, "Refused", "bad", reason);
  if (action.outcome === "not_run") return buildNotice(3, "Not run", "bad", reason ?? "It never started.");
  return null;
}

/** As `describeAction`, for an action that needs no attention. */
export function describeSettledAction({ outcome }) {
  if (!outcome) return { label: "Committed", tone: "muted", text: "It has no outcome yet, so any effect may still have to run." };
  return outcome === "failed" ? { label: "Failed", tone: "muted", text: `${OUTCOMES.failed}.` } : { label: "Done", tone: "good" };
}

/** Returns the minor units of `text`. A separator is a decimal one, so "1,000" euros is an error and not one euro. */
export function parseAmount(text, currency) {
  const digits = CURRENCY_EXPONENTS[currency] ?? 0;
  const [, whole, fraction = ""] = text.trim().match(/^(\d+)(?:[.,](\d+))?$/) ?? [];
  if (!whole || fraction.length > digits) throw new Error(`“${text}” is not an amount of ${currency}: use digits, and at most ${digits} decimals.`);
  return Number(whole + fraction.padEnd(digits, "0"));
}

export const formatTime = (timestampMs) => new Date(timestampMs).toLocaleString(undefined, { dateStyle: "medium", timeStyle: "medium" });

export function formatAmount(minorUnits, currency) {
  // The browser's own digits are for display, and differ from ISO 4217's for HUF, IQD and others.
  const digits = CURRENCY_EXPONENTS[currency];
  if (digits === undefined) return `${minorUnits} minor units${currency ? ` of ${currency}` : ""}`;
  const options = { style: "currency", currency, minimumFractionDigits: digits, maximumFractionDigits: digits };
  return new Intl.NumberFormat(undefined, options).format(minorUnits / 10 ** digits);
}

export function formatAge(timestampMs) {
  const minutes = Math.round((timestampMs - Date.now()) / 60000);
  if (Math.abs(minutes) < 1) return "just now";
  const [unit, length] = [["day", 1440], ["hour", 60], ["minute", 1]].find(([, length]) => Math.abs(minutes) >= length);
  return new Intl.RelativeTimeFormat("en").format(Math.round(minutes / length), unit);
}

export function formatValue(version, maxLength) {
  if (version.deleted) return "(deleted)";
  if (version.unreadable) return "(unreadable)";
  if (version.value === undefined) return `(${atob(version.value_base64).length} bytes of binary data)`;
  return version.value.length > maxLength ? `${version.value.slice(0, maxLength)}… (shortened)` : version.value;
}

const getVisibleText = (text) => text.normalize("NFKC").replace(/[\s\p{C}]/gu, "");

/** Names the first character of `text` unless it is visible ASCII. */
function showFirstCharacter(text) {
  const names = { " ": "space", "\t": "tab", "\n": "line break" };
  return text.replace(/^[^!-~]/u, (first) => `(${names[first] ?? `U+${first.codePointAt(0).toString(16).toUpperCase().padStart(4, "0")}`})`);
}

/** As `formatValue`, with an excerpt wherever the part that it omits first differs from another of `versions`, or where they look alike. */
export function formatConflictValue(version, versions, maxLength) {
  const getContent = ({ value, value_base64 }) => value ?? atob(value_base64 ?? "");
  const [content, isBinary] = [getContent(version), version.value_base64 !== undefined];
  const findDifference = (other) => {
    let index = 0;
    while (index < content.length && content[index] === other[index]) index++;
    return index;
  };
  const formatExcerpt = (index) => {
    const excerpt = content.slice(index, index + (isBinary ? 16 : 200));
    const text = isBinary ? Array.from(excerpt, (byte) => byte.charCodeAt(0).toString(16).padStart(2, "0")).join(" ") : showFirstCharacter(excerpt);
    return `From ${isBinary ? "byte" : "character"} ${index + 1}, where versions differ: ${text || "(end)"}`;
  };
  const others = versions.filter((other) => !other.deleted).map(getContent).filter((other) => other !== content);
  const isHidden = (other) => isBinary || findDifference(other) >= maxLength || getVisibleText(other) === getVisibleText(content);
  const hiddenIndexes = new Set(version.deleted ? [] : others.filter(isHidden).map(findDifference));
  return [...Array.from(hiddenIndexes, formatExcerpt), formatValue(version, maxLength)].join("\n\n");
}
