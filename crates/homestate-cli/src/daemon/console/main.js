// Fetches the state after each commit, and renders it.

import { UnreachableError, callOperation, followCommits, listActions, listApprovals, loadToken } from "./api.js";
import { guardButtons } from "./click-guard.js";
import { fetchConflicts } from "./conflicts.js";
import { render } from "./preact.js";
import { refreshQueries, renderWithQueries } from "./queries.js";
import { renderPage } from "./views.js";

const MIN_REFRESH_INTERVAL_MS = 250;
/** The connection state and the ages change without a commit. */
const POLL_INTERVAL_MS = 5000;
const RECONNECT_DELAY_MS = 1000;
/** A paused daemon accepts requests and answers none. */
const SLOW_REFRESH_MS = 5000;
/** Names the lock of the tab that follows the commits, and the channel on which it tells the others. */
const COMMITS_NAME = "homestate-commits";

const errors = { refresh: "", click: "" };
/** The `data-subject` of each button whose operation is running. */
const busySubjects = new Set();
let state = null;
/** What the user has typed, opened and paged to. */
const view = {};
/** Only the cloud lists them, so they are fetched beside the state. `entries` is null while that fails. */
const approvals = { entries: [], isFetching: false };
let requestRefresh = () => {};

const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));

function renderState() {
  renderWithQueries(() => {
    const pageState = state && { ...state, approvals: approvals.entries, view, updateView, runClick, busySubjects, isOutdated: errors.refresh !== "" };
    render(renderPage(pageState, [errors.click, errors.refresh].filter(Boolean).join("\n"), errors.click && dismissError), document.body);
    guardButtons(document.body);
  });
}

function dismissError() {
  errors.click = "";
  renderState();
}

function updateView(changes) {
  Object.assign(view, changes);
  renderState();
  if ("conflictPage" in changes) requestRefresh();
}

async function runClick(subject, label, operation) {
  if (busySubjects.has(subject)) return;
  busySubjects.add(subject);
  errors.click = "";
  renderState();
  await operation().catch((error) => {
    errors.click =
      error instanceof UnreachableError
        ? `The click on “${label}” got no answer and may not be saved. Repeat it if its button is still there.`
        : `“${label}” failed: ${error.message}`;
  });
  busySubjects.delete(subject);
  renderState();
  requestRefresh();
}

async function refreshState() {
  const showError = (message) => {
    errors.refresh = message;
    renderState();
  };
  const timer = setTimeout(showError, SLOW_REFRESH_MS, "The daemon is not responding, so this page may show old data.");
  const message = await fetchState().then(() => "", (error) => error.message);
  clearTimeout(timer);
  showError(message);
}

async function fetchState() {
  const [status, { devices }, unsynced, { budgets }, policy, { scopes }, subscription, actions] = await Promise.all([
    ...["status", "device/list", "unsynced", "budget/list", "policy/show", "scope/list", "scope/subscription"].map((name) => callOperation(name)),
    listActions(),
    refreshQueries(),
  ]);
  const scopeNames = scopes.filter((info) => info.readable).map((info) => info.name);
  const conflicts = await fetchConflicts(view, scopeNames, status.conflict_count);
  for (const scope of scopeNames) {
    const { items, item_count } = await callOperation("unsynced", { scope });
    unsynced.items.push(...items.map((item) => ({ ...item, scope })));
    unsynced.item_count += item_count;
  }
  const hasApprovalRule = Object.values(policy.kinds).some((kind) => kind.approval);
  state = { status, devices, conflicts, unsynced, budgets, policy, scopeNames, subscription, hasApprovalRule, actions };
  if (hasApprovalRule && !approvals.isFetching) refreshApprovals(status.connected);
}

async function refreshApprovals(isConnected) {
  approvals.isFetching = true;
  approvals.entries = isConnected ? await listApprovals().catch(() => null) : null;
  approvals.isFetching = false;
  renderState();
}

async function runRefreshLoop() {
  let previousDurationMs = 0;
  for (;;) {
    const requested = new Promise((resolve) => (requestRefresh = resolve));
    const startedAtMs = performance.now();
    await refreshState();
    const durationMs = performance.now() - startedAtMs;
    // A large store makes every refresh slow, and the daemon then gets time for other work. A pause makes only one slow.
    const delayMs = Math.min(4 * durationMs, 4 * previousDurationMs, POLL_INTERVAL_MS);
    previousDurationMs = durationMs;
    await sleep(Math.max(MIN_REFRESH_INTERVAL_MS, delayMs));
    if (durationMs < SLOW_REFRESH_MS) await Promise.race([requested, sleep(POLL_INTERVAL_MS)]);
  }
}

/** A browser opens only six connections to the daemon, so its tabs share one stream. */
async function runStreamLoop() {
  const channel = new BroadcastChannel(COMMITS_NAME);
  channel.addEventListener("message", () => requestRefresh());
  const announceCommit = () => {
    channel.postMessage(null);
    requestRefresh();
  };
  for (;;) {
    // The refresh that follows reports the cause of a failure.
    await navigator.locks.request(COMMITS_NAME, () => followCommits(announceCommit)).catch(() => {});
    announceCommit();
    await sleep(RECONNECT_DELAY_MS);
  }
}

window.addEventListener("hashchange", () => {
  loadToken();
  renderState();
});

loadToken();
runRefreshLoop();
runStreamLoop();
