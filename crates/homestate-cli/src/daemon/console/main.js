// Fetches the state after each commit, and renders it.

import { callOperation, followCommits, listActions, loadToken } from "./api.js";
import { markLostCancellations } from "./cancellations.js";
import { guardButtons } from "./click-guard.js";
import { render } from "./preact.js";
import { renderPage } from "./views.js";

const MIN_REFRESH_INTERVAL_MS = 250;
/** The connection state and the ages change without a commit. */
const POLL_INTERVAL_MS = 5000;
const RECONNECT_DELAY_MS = 1000;

const errors = { refresh: "", click: "" };
let state = null;
let isClickRunning = false;
let requestRefresh = () => {};

const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));

async function runAndRender(source, operation) {
  errors[source] = await operation().then(() => "", (error) => error.message);
  render(renderPage(state && { ...state, runClick }, errors.refresh || errors.click), document.body);
  guardButtons(document.body);
}

async function runClick(operation) {
  if (isClickRunning) return;
  isClickRunning = true;
  await runAndRender("click", operation);
  isClickRunning = false;
  requestRefresh();
}

async function fetchState() {
  const [status, { devices }, { items: conflicts }, unsynced, { budgets }, actions] = await Promise.all([
    ...["status", "device/list", "conflicts", "unsynced", "budget/list"].map((name) => callOperation(name)),
    listActions(),
  ]);
  state = { status, devices, conflicts, unsynced, budgets, actions: markLostCancellations(actions) };
}

async function runRefreshLoop() {
  for (;;) {
    const requested = new Promise((resolve) => (requestRefresh = resolve));
    const startedAtMs = performance.now();
    await runAndRender("refresh", fetchState);
    // On a large store the console takes at most a fifth of the daemon's time.
    await sleep(Math.max(MIN_REFRESH_INTERVAL_MS, 4 * (performance.now() - startedAtMs)));
    await Promise.race([requested, sleep(POLL_INTERVAL_MS)]);
  }
}

async function runStreamLoop() {
  for (;;) {
    // The refresh that follows reports the cause of a failure.
    await followCommits(() => requestRefresh()).catch(() => {});
    requestRefresh();
    await sleep(RECONNECT_DELAY_MS);
  }
}

window.addEventListener("hashchange", loadToken);

loadToken();
runRefreshLoop();
runStreamLoop();
