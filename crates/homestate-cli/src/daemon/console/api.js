// The client of the daemon's HTTP API.

const TOKEN_KEY = "homestate-token";

export class UnreachableError extends Error {}

/** Moves the token from the URL fragment, which is never sent to a server, to this tab's storage. */
export function loadToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    sessionStorage.setItem(TOKEN_KEY, token);
    history.replaceState(null, "", location.pathname);
  }
}

async function sendRequest(path, options = {}) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}` };
  const response = await fetch(`/v1/${path}`, { ...options, headers }).catch(() => {
    throw new UnreachableError(
      "The daemon is not reachable. Start `homestate serve`, then open the link that `homestate console` prints.",
    );
  });
  if (response.status === 401) throw new Error("This page needs its token. Open the link that `homestate console` prints.");
  if (!response.ok) throw new Error((await response.json()).error);
  return response;
}

/** An approver must see the digits of a payload's number that a double would round. */
function keepRoundedNumber(_key, value, { source } = {}) {
  return typeof value === "number" && source !== undefined && String(value) !== source ? JSON.rawJSON(source) : value;
}

/** Renames each repeated key of an object in `text`. `JSON.parse` keeps only the last, and a handler may take the first. */
function markRepeatedKeys(text) {
  const objectKeys = [];
  return text.replace(/("[^"\\]*(?:\\.[^"\\]*)*")(\s*:)?|[{}]/g, (token, string, colon) => {
    if (token === "{") objectKeys.push(new Set());
    if (token === "}") objectKeys.pop();
    if (!colon) return token;
    const keys = objectKeys.at(-1);
    let key = JSON.parse(string);
    while (keys.has(key)) key += ` (repeated as key ${keys.size + 1})`;
    keys.add(key);
    return `${JSON.stringify(key)}:`;
  });
}

export async function callOperation(name, parameters = {}) {
  const response = await sendRequest(name, { method: "POST", body: JSON.stringify(parameters) });
  return ["action/approvals", "action/audit"].includes(name) ? JSON.parse(markRepeatedKeys(await response.text()), keepRoundedNumber) : response.json();
}

/** Stops at the page that brings the entries to `neededCount`. */
export async function listPages(name, field, parameters = {}, neededCount = Infinity) {
  const entries = [];
  let page;
  do {
    const response = await callOperation(name, { ...parameters, page });
    entries.push(...response[field]);
    page = response.next_page;
  } while (page && entries.length < neededCount);
  return entries;
}

export const listActions = () => listPages("action/list", "actions", { limit: 10000 });
export const listApprovals = () => listPages("action/approvals", "approvals");

/** Calls `onChange` after each commit to the store, until the stream ends. */
export async function followCommits(onChange) {
  // Every commit sends a checkpoint, so a prefix that matches no item avoids the transfer of values.
  // On a leaf it must be within the subscription.
  const { prefixes, scopes } = await callOperation("scope/subscription");
  const query = new URLSearchParams({ prefix: `${prefixes[0] ?? ""}\uffff/` });
  if (prefixes.length === 0 && scopes.length > 0) query.set("scope", scopes[0]);
  const reader = (await sendRequest(`changes/stream?${query}`)).body.getReader();
  while (!(await reader.read()).done) onChange();
}
