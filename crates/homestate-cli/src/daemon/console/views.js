// The page, its tabs and its small sections. Each function maps the fetched state to elements.

import { renderAttention, renderHistory } from "./actions.js";
import { callOperation } from "./api.js";
import { renderApprovals } from "./approvals.js";
import { renderBudgets } from "./budgets.js";
import { renderConflicts } from "./conflicts.js";
import { createElement, createErasureButton, getItemId, renderKey, renderNote, renderRows } from "./elements.js";
import { formatAge, formatValue } from "./format.js";
import { describeExtent, getDeviceName, isOwner } from "./household.js";
import { renderMemory } from "./memory.js";
import { h } from "./preact.js";

const TAB_TITLES = { "": "Overview", "#history": "History", "#memory": "Memory" };

function renderConnection(state) {
  const { status } = state;
  const name = createElement("span", "muted", `on ${getDeviceName(state, status.device)} `);
  if (state.isOutdated) return [name, createElement("span", "badge bad", "Not up to date")];
  const badge = createElement("span", `badge ${status.connected ? "good" : "warning"}`, status.connected ? "Connected" : "Offline");
  const cause = status.last_error ? [createElement("span", "muted", ` ${status.last_error}`)] : [];
  return [name, badge, ...cause];
}

function renderMemberRemoval(state) {
  const ownMember = state.devices.find((info) => info.device === state.status.device).member;
  const members = [...new Set(state.devices.filter((info) => !info.removed && info.member !== ownMember).map((info) => info.member))].sort();
  const createRemoval = (member) =>
    createErasureButton(state, `Remove ${member}`, member, `This removes each device of ${member}, and erases the scopes that only they have.`, () =>
      callOperation("member/remove", { member }),
    );
  const onToggle = (event) => state.updateView({ isRemovalOpen: event.currentTarget.open });
  const content = state.view.isRemovalOpen && createElement("div", "buttons", members.map(createRemoval));
  return members.length > 0 && h("details", { open: state.view.isRemovalOpen, onToggle }, h("summary", null, "Remove a member"), content);
}

function renderDevices(state) {
  const { devices, status } = state;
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
  return [renderRows(sorted, (info) => info.device, renderDevice, "No devices are known yet."), isOwner(state) && renderMemberRemoval(state)];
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
  const omittedCount = unsynced.item_count - unsynced.items.length;
  return [
    renderRows(unsynced.items, getItemId, renderItem, summary),
    omittedCount > 0 && renderNote(`and ${omittedCount} more`),
    unsynced.item_count > 0 && unsent.length > 0 && renderNote(summary),
  ];
}

function renderSubscription({ subscription: { leaf, prefixes, scopes } }) {
  const parts = [...prefixes.map((prefix) => (prefix ? `the keys under ${prefix}` : "the items for everyone")), ...scopes.map((name) => `scope ${name}`), "its own actions"];
  return leaf && h("p", { id: "subscription", class: "muted" }, `This device stores only ${new Intl.ListFormat("en").format(parts)}.`);
}

function renderTab(state, tab) {
  const renderSection = (title, id, render) => h("section", null, h("h2", null, title), h("div", { id }, render(state)));
  if (tab === "#history") return h("main", null, renderSection(`Every action${describeExtent(state)}, newest first`, "action-history", renderHistory));
  if (tab === "#memory") return h("main", null, renderSection("What the assistant remembers", "items", renderMemory));
  return createElement(
    "main",
    "columns",
    h(
      "div",
      null,
      state.hasApprovalRule && renderSection("Approvals", "approvals", renderApprovals),
      renderSection("Actions that need attention", "actions", renderAttention),
      renderSection("Conflicts", "conflicts", renderConflicts),
    ),
    h(
      "div",
      null,
      renderSection("Budgets", "budgets", renderBudgets),
      renderSection("Devices", "devices", renderDevices),
      renderSection("Not yet in the cloud", "unsynced", renderUnsynced),
    ),
  );
}

/** `state` is null until the first refresh. `dismissError` is absent if the error describes the present state. */
export function renderPage(state, error, dismissError) {
  const tab = Object.hasOwn(TAB_TITLES, location.hash) ? location.hash : "";
  const renderLink = ([hash, title]) => h("a", { href: hash || "#", "aria-current": hash === tab ? "page" : undefined }, title);
  return [
    h("header", null, h("h1", { id: "household" }, state?.status.household_name ?? "homestate"), h("p", { id: "connection", role: "status" }, state && renderConnection(state))),
    h("p", { id: "error", role: "alert", hidden: !error }, error, " ", dismissError && h("input", { type: "button", value: "Dismiss", onClick: dismissError })),
    state && [h("nav", null, Object.entries(TAB_TITLES).map(renderLink)), renderSubscription(state), renderTab(state, tab)],
  ];
}
