// The items in conflict, with their versions side by side.

import { callOperation, listPages } from "./api.js";
import { PAGE_ROW_COUNT, createButton, createElement, createField, getItemId, renderKey, renderNote, renderPagedRows } from "./elements.js";
import { formatAge, formatConflictValue } from "./format.js";
import { describeExtent, findWriteRestriction, getDeviceName } from "./household.js";

/** Returns the conflicts that match the view's text, at least through its next page, and their number. */
export async function fetchConflicts({ conflictText = "", conflictPage = 0 }, scopeNames, defaultScopeCount) {
  const text = conflictText.trim().toLowerCase();
  const neededCount = text ? Infinity : (conflictPage + 2) * PAGE_ROW_COUNT;
  let items = await listPages("conflicts", "items", { limit: Math.min(neededCount, 10000) }, neededCount);
  const omittedCount = items.length < neededCount ? 0 : Math.max(0, defaultScopeCount - items.length);
  for (const scope of scopeNames) {
    items = items.concat((await listPages("conflicts", "items", { scope })).map((item) => ({ ...item, scope })));
  }
  items = items.filter(({ key, versions }) => [key, ...versions.map((version) => version.value ?? "")].some((part) => part.toLowerCase().includes(text)));
  return { items, totalCount: items.length + omittedCount };
}

export function renderVersions(state, item) {
  const { scope, key, token, versions } = item;
  const restriction = findWriteRestriction(state, item);
  const renderVersion = ({ value, value_base64, deleted, unreadable, ...version }) =>
    createElement(
      "div",
      "version",
      renderNote(`${getDeviceName(state, version.device)}, ${formatAge(version.timestamp_ms)}`),
      createElement("pre", "", formatConflictValue({ value, value_base64, deleted, unreadable }, versions, 10000)),
      !findWriteRestriction(state, item, deleted) && !unreadable && createButton(state, deleted ? "Delete it" : "Keep this", [version.version, versions.map((live) => live.version)], () =>
        callOperation("write", { scope, writes: [{ key, value, value_base64, deleted, replaces: token }] }),
      ),
    );
  return [createElement("div", "versions", versions.map(renderVersion)), restriction && renderNote(restriction)];
}

export function renderConflicts(state) {
  const { items, totalCount } = state.conflicts;
  const renderItem = (item) => createElement("article", "", createElement("h3", "", ...renderKey(item)), renderVersions(state, item));
  const hasField = totalCount > PAGE_ROW_COUNT || state.view.conflictText !== undefined;
  return [
    hasField && createField(state, "Key or value", "conflictText", { type: "search" }, { conflictPage: 0 }),
    renderPagedRows(state, "conflictPage", items, getItemId, renderItem, state.view.conflictText ? "No conflict matches." : `No conflicts${describeExtent(state)}.`, totalCount),
  ];
}
