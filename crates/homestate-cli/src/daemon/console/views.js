// One function per section. Each maps the fetched state to elements; text is only ever a text node.

import { describeAction, formatAge, formatAmount, formatValue } from "./format.js";

const MAX_ROWS = 50;
const CLOUD_DEVICE = "0000000000000000";

function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children.filter((child) => child !== null && child !== false));
  return element;
}

/** main.js calls `operation` when the button is clicked. */
function createButton(label, operation, parameters) {
  const button = createElement("button", "", label);
  button.request = { operation, parameters };
  return button;
}

function renderRows(rows, renderRow, emptyText, totalCount = rows.length) {
  if (totalCount === 0) return [createElement("p", "muted", emptyText)];
  const shown = rows.slice(0, MAX_ROWS).map(renderRow);
  return totalCount > shown.length ? [...shown, createElement("p", "muted", `and ${totalCount - shown.length} more`)] : shown;
}

function getDeviceName(state, device) {
  return device === CLOUD_DEVICE ? "the cloud" : (state.devices.find((info) => info.device === device)?.name ?? device);
}

export function renderConnection({ status, ...state }) {
  const badge = createElement("span", `badge ${status.connected ? "good" : "warning"}`, status.connected ? "Connected" : "Offline");
  const cause = status.last_error ? [createElement("span", "muted", ` ${status.last_error}`)] : [];
  return [createElement("span", "muted", `on ${getDeviceName(state, status.device)} `), badge, ...cause];
}

export function renderConflicts(state) {
  const renderVersion = ({ key, token }, { value, value_base64, deleted, ...version }) =>
    createElement(
      "div",
      "version",
      createElement("p", "muted", `${getDeviceName(state, version.device)}, ${formatAge(version.timestamp_ms)}`),
      createElement("pre", "", formatValue({ value, value_base64, deleted }, 10000)),
      createButton(deleted ? "Delete it" : "Keep this", "write", { writes: [{ key, value, value_base64, deleted, replaces: token }] }),
    );
  const renderItem = (item) =>
    createElement(
      "article",
      "",
      createElement("h3", "", createElement("code", "", item.key)),
      createElement("div", "versions", ...item.versions.map((version) => renderVersion(item, version))),
    );
  return renderRows(state.conflicts, renderItem, "No conflicts.", state.status.conflict_count);
}

function renderActionButtons(state, { request_id, device, state: actionState, outcome }) {
  if (device !== state.status.device) return [];
  if (actionState === "held") return [createButton("Cancel", "action/cancel", { request_id })];
  if (outcome !== "unknown") return [];
  return [
    createButton("It happened", "action/report", { request_id, report: { outcome: "succeeded" } }),
    createButton("It did not happen", "action/report", { request_id, report: { outcome: "failed" } }),
  ];
}

export function renderActions(state) {
  const getTime = (action) => action.decided_at_ms ?? 0;
  const rows = state.actions.map((action) => ({ action, ...describeAction(action) })).filter((row) => row.label);
  rows.sort((left, right) => left.rank - right.rank || getTime(right.action) - getTime(left.action));
  const renderRow = ({ action, label, tone, text }) => {
    const currency = state.budgets.find((budget) => budget.name === action.spend?.budget)?.currency;
    const facts = [
      action.request_id,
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
  return renderRows(rows, renderRow, "Nothing is held, refused, contested or unknown.");
}

export function renderBudgets({ budgets }) {
  const renderBudget = (budget) => {
    const format = (amount) => formatAmount(amount, budget.currency);
    const parts = [["spent", budget.spent], ["escrowed", budget.escrowed], ["free", budget.available]];
    const segments = parts.map(([name, amount]) => {
      const segment = createElement("span", name);
      segment.style.flexGrow = amount;
      return segment;
    });
    const legend = parts.map(([name, amount]) =>
      createElement("span", "", createElement("span", `swatch ${name}`), `${format(amount)} ${name}`),
    );
    return createElement(
      "article",
      "",
      createElement("div", "row", createElement("h3", "", budget.name), `${format(budget.limit)} per ${budget.period}`),
      createElement("div", "bar", ...segments),
      createElement("div", "legend", ...legend),
      createElement("p", "muted", `This device may spend ${format(budget.local_share)} offline.`),
      budget.exposure > 0 && createElement("p", "bad", `${format(budget.exposure)} over the limit.`),
    );
  };
  return renderRows(budgets, renderBudget, "No budgets.");
}

export function renderDevices({ devices, status }) {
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
  return renderRows(sorted, renderDevice, "No devices are known yet.");
}

export function renderUnsynced({ unsynced }) {
  const renderItem = ({ key, versions }) => {
    const version = versions.find((live) => !live.synced) ?? versions[0] ?? { deleted: true };
    return createElement("article", "", createElement("code", "", key), createElement("p", "muted", formatValue(version, 120)));
  };
  return renderRows(unsynced.items, renderItem, "Everything saved here is in the cloud.", unsynced.item_count);
}
