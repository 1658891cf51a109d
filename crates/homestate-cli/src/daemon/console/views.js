// One function per section. Each maps the fetched state to elements; text is only ever a text node.

import { callOperation } from "./api.js";
import { dismissLostCancellation } from "./cancellations.js";
import { isDeliberateClick } from "./click-guard.js";
import { describeAction, formatAge, formatAmount, formatConflictValue, formatValue } from "./format.js";
import { Fragment, h } from "./preact.js";

const MAX_ROWS = 50;
const CLOUD_DEVICE = "0000000000000000";

function createElement(tag, className, ...children) {
  return h(tag, { class: className }, ...children);
}

/** `subject` is whatever the user must have seen for the click to mean `operation`. */
function createButton(state, label, subject, operation) {
  const subjectText = JSON.stringify([label, subject]);
  const onClick = (event) => isDeliberateClick(event) && state.runClick(subjectText, label, operation);
  return h("button", { "data-subject": subjectText, "aria-busy": state.busySubjects.has(subjectText), onClick }, label);
}

function renderRows(rows, getKey, renderRow, emptyText, totalCount = rows.length) {
  if (totalCount === 0) return [createElement("p", "muted", emptyText)];
  const shown = rows.slice(0, MAX_ROWS).map((row) => h(Fragment, { key: getKey(row) }, renderRow(row)));
  return totalCount > shown.length ? [...shown, createElement("p", "muted", `and ${totalCount - shown.length} more`)] : shown;
}

function getDeviceName(state, device) {
  return device === CLOUD_DEVICE ? "the cloud" : (state.devices.find((info) => info.device === device)?.name ?? device);
}

/** The cloud may close a removed device's connection before the device has received its own record. */
function isDeviceRemoved({ devices, status }) {
  const hasRemovalRecord = devices.some((info) => info.device === status.device && info.removed);
  return hasRemovalRecord || (status.last_error ?? "").includes("this device was removed");
}

function renderConnection({ status, ...state }) {
  const name = createElement("span", "muted", `on ${getDeviceName(state, status.device)} `);
  if (state.isOutdated) return [name, createElement("span", "badge bad", "Not up to date")];
  const badge = createElement("span", `badge ${status.connected ? "good" : "warning"}`, status.connected ? "Connected" : "Offline");
  const cause = status.last_error ? [createElement("span", "muted", ` ${status.last_error}`)] : [];
  return [name, badge, ...cause];
}

const getItemId = ({ scope, key }) => JSON.stringify([scope, key]);
const describeScope = (scope) => scope && `in scope ${scope}`;

function renderKey({ scope, key }) {
  return [createElement("code", "", key), scope && createElement("span", "muted", ` ${describeScope(scope)}`)];
}

function renderConflicts(state) {
  const renderVersion = ({ scope, key, token, versions }, { value, value_base64, deleted, unreadable, ...version }) =>
    createElement(
      "div",
      "version",
      createElement("p", "muted", `${getDeviceName(state, version.device)}, ${formatAge(version.timestamp_ms)}`),
      createElement("pre", "", formatConflictValue({ value, value_base64, deleted, unreadable }, versions, 10000)),
      !isDeviceRemoved(state) && !unreadable && createButton(state, deleted ? "Delete it" : "Keep this", [version.version, versions.map((live) => live.version)], () =>
        callOperation("write", { scope, writes: [{ key, value, value_base64, deleted, replaces: token }] }),
      ),
    );
  const renderItem = (item) =>
    createElement(
      "article",
      "",
      createElement("h3", "", ...renderKey(item)),
      createElement("div", "versions", ...item.versions.map((version) => renderVersion(item, version))),
    );
  return renderRows(state.conflicts.items, getItemId, renderItem, "No conflicts.", state.conflicts.item_count);
}

function renderActionButtons(state, action) {
  const { request_id, device, outcome } = action;
  const createActionButton = (label, operation) => createButton(state, label, request_id, operation);
  const reportOutcome = (outcome) => () => callOperation("action/report", { request_id, report: { outcome } });
  const cancelAction = () => callOperation("action/cancel", { request_id });
  const dismissal = action.is_cancellation_lost ? [createActionButton("Dismiss", async () => dismissLostCancellation(action))] : [];
  if (device !== state.status.device) return dismissal;
  if (action.state === "held") return action.reason === "cancelling" ? [] : [createActionButton("Cancel", cancelAction)];
  if (outcome === "unknown") {
    return [
      createActionButton("It happened", reportOutcome("succeeded")),
      createActionButton("It did not happen", reportOutcome("failed")),
    ];
  }
  return dismissal;
}

function renderActions(state) {
  // A device's own decision has a position and no time.
  const getPosition = (action) => action.decided_at_position ?? 0;
  const rows = state.actions.map((action) => ({ action, ...describeAction(action) })).filter((row) => row.label);
  rows.sort((left, right) => left.rank - right.rank || getPosition(right.action) - getPosition(left.action));
  const renderRow = ({ action, label, tone, text }) => {
    const currency = state.budgets.find((budget) => budget.name === action.spend?.budget)?.currency;
    const facts = [
      action.request_id,
      describeScope(action.scope),
      `from ${getDeviceName(state, action.device)}`,
      action.spend && formatAmount(action.spend.amount, currency),
      action.decided_at_ms && formatAge(action.decided_at_ms),
    ];
    const buttons = renderActionButtons(state, action);
    return createElement(
      "article",
      "",
      createElement("div", "row", createElement("h3", "", action.kind), createElement("span", `badge ${tone}`, label)),
      createElement("p", "muted", facts.filter(Boolean).join(" · ")),
      createElement("p", "", text),
      action.reason === "policy" && action.detail !== null && createElement("p", "muted", action.detail),
      action.changed_keys.length > 0 && createElement("p", "", "See ", createElement("code", "", action.changed_keys.join(", "))),
      buttons.length > 0 && createElement("div", "buttons", ...buttons),
    );
  };
  return renderRows(rows, ({ action }) => `${action.device}/${action.request_id}`, renderRow, "Nothing is held, refused, contested or unknown.");
}

function renderApprovals(state) {
  if (state.approvals === null) return [createElement("p", "muted", "Approvals need a connection to the cloud.")];
  const renderWrite = (prefix) => ({ key, value, value_base64 }) =>
    createElement(
      "div",
      "",
      createElement("p", "", prefix, value === null ? " deletes " : " sets ", createElement("code", "", key)),
      value !== null && createElement("pre", "", formatValue({ value, value_base64 }, Infinity)),
    );
  const renderApproval = (approval) => {
    const { request_id, device, content_hash, spend } = approval;
    const facts = [request_id, describeScope(approval.scope), `from ${approval.member} on ${getDeviceName(state, device)}`, `expires ${formatAge(approval.expires_at_ms)}`];
    const createAnswer = (label, name) =>
      createButton(state, label, [device, content_hash], () => callOperation(name, { request_id: `${device}:${request_id}`, content_hash }));
    return createElement(
      "article",
      "",
      createElement("div", "row", createElement("h3", "", approval.kind), spend && createElement("b", "", formatAmount(spend.amount, approval.currency))),
      createElement("p", "muted", [...facts, approval.group_id && `in group ${approval.group_id}`].filter(Boolean).join(" · ")),
      approval.payload !== null && createElement("pre", "", JSON.stringify(approval.payload, null, 2)),
      ...approval.writes.map(renderWrite("It")),
      ...approval.writes_on_success.map(renderWrite("If it succeeds, it")),
      approval.is_approver
        ? createElement("div", "buttons", createAnswer("Approve", "action/approve"), createAnswer("Deny", "action/deny"))
        : createElement("p", "muted", "It waits for another member."),
    );
  };
  return renderRows(state.approvals, ({ device, request_id }) => `${device}/${request_id}`, renderApproval, "Nothing waits for an approval.");
}

function renderBudgets({ budgets }) {
  const renderBudget = (budget) => {
    const format = (amount) => formatAmount(amount, budget.currency);
    const parts = [["spent", budget.spent], ["escrowed", budget.escrowed], ["free", budget.available]];
    const segments = parts.map(([name, amount]) => h("span", { class: name, style: { flexGrow: String(amount) } }));
    const legend = parts.map(([name, amount]) =>
      createElement("span", "", createElement("span", `swatch ${name}`), `${format(amount)} ${name}`),
    );
    return createElement(
      "article",
      "",
      createElement("div", "row", createElement("h3", "", budget.name), `${format(budget.limit)} per ${budget.period}`),
      (budget.member || budget.parent) &&
        createElement("p", "muted", [budget.member && `For ${budget.member}.`, budget.parent && `Counts against ${budget.parent}.`].filter(Boolean).join(" ")),
      createElement("div", "bar", ...segments),
      createElement("div", "legend", ...legend),
      createElement("p", "muted", `This device may spend ${format(budget.local_share)} offline.`),
      budget.exposure > 0 && createElement("p", "bad", `${format(budget.exposure)} over the limit.`),
    );
  };
  return renderRows(budgets, (budget) => budget.name, renderBudget, "No budgets.");
}

function renderDevices({ devices, status }) {
  const describeSync = (info) => {
    if (info.removed) return "removed";
    if (info.device === status.device && status.connected) return "connected now";
    return info.last_sync_at_ms === null ? "no sync recorded" : `synced ${formatAge(info.last_sync_at_ms)}`;
  };
  const renderDevice = (info) =>
    createElement(
      "article",
      "row",
      createElement("p", "", createElement("b", "", info.name), createElement("span", "muted", ` ${info.member}, ${info.role}`)),
      createElement("p", "muted", describeSync(info)),
    );
  const sorted = devices.toSorted((left, right) => left.removed - right.removed || left.name.localeCompare(right.name));
  return renderRows(sorted, (info) => info.device, renderDevice, "No devices are known yet.");
}

function renderUnsynced({ unsynced, status }) {
  const renderItem = ({ versions, ...item }) => {
    const version = versions.find((live) => !live.synced) ?? versions[0] ?? { deleted: true };
    return createElement("article", "", ...renderKey(item), createElement("p", "muted", formatValue(version, 120)));
  };
  // Spends, outcomes and other records of the store itself are writes too, but no items.
  const unsent = [
    status.unsynced_writes > 0 && `Changes not yet in the cloud, spends and action records included: ${status.unsynced_writes}.`,
    status.held_actions > 0 && `Actions that the cloud has not decided: ${status.held_actions}.`,
  ].filter(Boolean);
  const summary = unsent.join(" ") || "Everything saved here is in the cloud.";
  const rows = renderRows(unsynced.items, getItemId, renderItem, summary, unsynced.item_count);
  return unsynced.item_count > 0 && unsent.length > 0 ? [...rows, createElement("p", "muted", summary)] : rows;
}

/** `state` is null until the first refresh. */
export function renderPage(state, error) {
  const renderSection = (title, id, render) => h("section", null, h("h2", null, title), h("div", { id }, render(state)));
  return [
    h("header", null, h("h1", null, "homestate"), h("p", { id: "connection", role: "status" }, state && renderConnection(state))),
    h("p", { id: "error", role: "alert", hidden: !error }, error),
    state &&
      h(
        "main",
        null,
        h(
          "div",
          null,
          state.hasApprovalRule && renderSection("Approvals", "approvals", renderApprovals),
          renderSection("Conflicts", "conflicts", renderConflicts),
          renderSection("Actions that need attention", "actions", renderActions),
        ),
        h(
          "div",
          null,
          renderSection("Budgets", "budgets", renderBudgets),
          renderSection("Devices", "devices", renderDevices),
          renderSection("Not yet in the cloud", "unsynced", renderUnsynced),
        ),
      ),
  ];
}
