// The actions that need attention, and the history of all.

import { callOperation } from "./api.js";
import { renderAudit } from "./audit.js";
import { dismissAction, loadDismissals } from "./dismissals.js";
import { createButton, createElement, createField, createSelect, describeScope, joinFacts, renderKey, renderNote, renderPagedRows } from "./elements.js";
import { describeAction, describeSettledAction, formatAge, formatAmount, formatValue } from "./format.js";
import { describeAuthor, describeExtent, findCurrency, getDeviceName, isDeviceRemoved, isOwner } from "./household.js";
import { h } from "./preact.js";
import { readQuery } from "./queries.js";

const getActionId = ({ device, request_id }) => `${device}:${request_id}`;
const getRowKey = ({ action }) => getActionId(action);
const REASONS_WITH_DETAIL = ["policy", "fresh_from", "scheduled", "dependency", "dependency_failed"];

function renderButtons(state, { action, label, isDismissible }) {
  const createActionButton = (text, operation) => createButton(state, text, getActionId(action), operation);
  const reportOutcome = (outcome) => () => callOperation("action/report", { request_id: getActionId(action), report: { outcome } });
  const isOwn = action.device === state.status.device && !isDeviceRemoved(state);
  if (action.state === "held" && isOwn && action.reason !== "cancelling") {
    return createActionButton("Cancel", () => callOperation("action/cancel", { request_id: action.request_id }));
  }
  if (action.outcome === "unknown") {
    if (!isOwn && !isOwner(state)) return renderNote("An owner or the device that submitted it can settle it.");
    return [createActionButton("It happened", reportOutcome("succeeded")), createActionButton("It did not happen", reportOutcome("failed"))];
  }
  return isDismissible && createActionButton("Dismiss", async () => dismissAction(action, label));
}

/** The gate's text has device ids and minor units. */
function formatDetail(state, { detail, kind, spend }) {
  const excess = detail.match(/^amount (\d+) exceeds the max_amount (\d+)/);
  if (!excess) return detail.replace(/\b[0-9a-f]{16}\b/g, (device) => getDeviceName(state, device));
  const currency = findCurrency(state, spend?.budget ?? state.policy.kinds[kind]?.budget);
  return `It costs ${formatAmount(Number(excess[1]), currency)}, and the most for one is ${formatAmount(Number(excess[2]), currency)}.`;
}

function describeSpend(state, { spend, charged }) {
  const format = (amount) => formatAmount(amount, findCurrency(state, spend.budget));
  return charged === null || charged === spend.amount ? format(spend.amount) : `${format(charged)} charged, ${format(spend.amount)} declared`;
}

function renderChange(state, { key, scope, device, member, time_ms }) {
  const versions = readQuery("get", { key, scope: scope ?? undefined }).response?.versions;
  const written = versions?.find((version) => version.device === device && version.timestamp_ms === time_ms);
  const currentText = versions?.map((version) => formatValue(version, 500)).join("\n\n");
  return createElement(
    "div",
    "version",
    createElement("p", "", ...renderKey({ scope, key })),
    renderNote(`Changed by ${describeAuthor(state, device, member ?? undefined)}, ${formatAge(time_ms)}`),
    written && createElement("pre", "", formatValue(written, 500)),
    versions && !written && (currentText ? [renderNote("This device now has:"), createElement("pre", "", currentText)] : renderNote("This device has no value for it now.")),
  );
}

function renderAction(state, row) {
  const { action, label, tone } = row;
  const text = action.state === "held" && isDeviceRemoved(state) ? "This device was removed, so it gets no decision. Ask an owner." : row.text;
  const timeMs = action.decided_at_ms ?? action.submitted_at_ms;
  const otherKeys = action.changed_keys.filter((key) => !action.changes.some((change) => change.key === key));
  const id = getActionId(action);
  const onToggle = (event) => state.updateView({ [`audit ${id}`]: event.currentTarget.open });
  return createElement(
    "article",
    "",
    createElement("div", "row", createElement("h3", "", action.kind), createElement("span", `badge ${tone}`, label)),
    joinFacts([
      action.request_id,
      describeScope(action.scope),
      `from ${describeAuthor(state, action.device)}`,
      action.spend && describeSpend(state, action),
      timeMs && formatAge(timeMs),
    ]),
    text && createElement("p", "", text),
    REASONS_WITH_DETAIL.includes(action.reason) && action.detail !== null && renderNote(formatDetail(state, action)),
    action.changes.map((change) => renderChange(state, change)),
    otherKeys.length > 0 && createElement("p", "", "See ", createElement("code", "", otherKeys.join(", "))),
    createElement("div", "buttons", renderButtons(state, row)),
    h("details", { open: state.view[`audit ${id}`], onToggle }, h("summary", null, "Why?"), state.view[`audit ${id}`] && renderAudit(state, id)),
  );
}

export function renderAttention(state) {
  const isDismissed = loadDismissals();
  // A device's own decision has a position and no time.
  const getPosition = (action) => action.decided_at_position ?? 0;
  const rows = state.actions.map((action) => ({ action, ...describeAction(action, (label) => isDismissed(action, label)) })).filter((row) => row.label);
  rows.sort((left, right) => left.rank - right.rank || getPosition(right.action) - getPosition(left.action));
  return renderPagedRows(state, "attentionPage", rows, getRowKey, (row) => renderAction(state, row), `Nothing is held, refused, contested or unknown${describeExtent(state)}.`);
}

export function renderHistory(state) {
  const { historyText = "", historyState, historyMember } = state.view;
  const isMatch = (action) =>
    `${action.kind} ${action.request_id}`.toLowerCase().includes(historyText.trim().toLowerCase()) &&
    (!historyState || action.state === historyState) &&
    (!historyMember || action.member === historyMember);
  const rows = state.actions.filter(isMatch).map((action) => ({ action }));
  const renderRow = ({ action }) => renderAction(state, { action, ...(describeAction(action) ?? describeSettledAction(action)), isDismissible: false });
  const buildOptions = (values) => [["", "All"], ...values.map((value) => [value, value])];
  const members = [...new Set(state.actions.map((action) => action.member).filter(Boolean))].sort();
  const reset = { historyPage: 0 };
  return [
    createElement(
      "div",
      "fields",
      createField(state, "Kind or id", "historyText", { type: "search" }, reset),
      createSelect(state, "State", "historyState", buildOptions(["committed", "held", "refused"]), reset),
      createSelect(state, "Member", "historyMember", buildOptions(members), reset),
    ),
    renderPagedRows(state, "historyPage", rows, getRowKey, renderRow, "No action matches."),
  ];
}
