// Fetches the state after each commit, and replaces the sections whose content changed.

import { callOperation, followCommits, listActions, loadToken } from "./api.js";
import * as views from "./views.js";

const SECTIONS = {
  connection: views.renderConnection,
  conflicts: views.renderConflicts,
  actions: views.renderActions,
  budgets: views.renderBudgets,
  devices: views.renderDevices,
  unsynced: views.renderUnsynced,
};
const MIN_REFRESH_INTERVAL_MS = 250;
/** The connection state and the ages change without a commit. */
const POLL_INTERVAL_MS = 5000;
const RECONNECT_DELAY_MS = 1000;

const errors = { refresh: "", click: "" };
const renderedContent = new Map();
let requestRefresh = () => {};

const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));

async function runAndShowError(source, operation) {
  errors[source] = await operation().then(() => "", (error) => error.message);
  const banner = document.getElementById("error");
  banner.textContent = errors.refresh || errors.click;
  banner.hidden = !banner.textContent;
}

async function fetchState() {
  const [status, { devices }, { items: conflicts }, unsynced, { budgets }, actions] = await Promise.all([
    ...["status", "device/list", "conflicts", "unsynced", "budget/list"].map((name) => callOperation(name)),
    listActions(),
  ]);
  return { status, devices, conflicts, unsynced, budgets, actions };
}

function renderState(state) {
  for (const [id, renderSection] of Object.entries(SECTIONS)) {
    const section = document.getElementById(id);
    const rendered = section.cloneNode();
    rendered.append(...renderSection(state));
    const buttons = [...rendered.querySelectorAll("button")];
    if (renderedContent.get(id)?.isEqualNode(rendered)) {
      // The elements stay, with their focus and selection. Only their requests, which hold tokens, are renewed.
      section.querySelectorAll("button").forEach((button, index) => (button.request = buttons[index].request));
    } else {
      renderedContent.set(id, rendered.cloneNode(true));
      section.replaceChildren(...rendered.childNodes);
    }
  }
  document.querySelector("main").hidden = false;
}

async function runRefreshLoop() {
  for (;;) {
    const requested = new Promise((resolve) => (requestRefresh = resolve));
    const startedAtMs = performance.now();
    await runAndShowError("refresh", async () => renderState(await fetchState()));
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

document.addEventListener("click", async ({ target: button }) => {
  if (!button.request) return;
  button.disabled = true;
  await runAndShowError("click", () => callOperation(button.request.operation, button.request.parameters));
  button.disabled = false;
  requestRefresh();
});
window.addEventListener("hashchange", loadToken);

loadToken();
runRefreshLoop();
runStreamLoop();
