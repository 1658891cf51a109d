// Browses, searches and corrects the stored items.

import { callOperation } from "./api.js";
import { renderVersions } from "./conflicts.js";
import { createButton, createElement, createErasureButton, createField, createPageButton, createSelect, createViewButton, getItemId, renderKey, renderNote, renderRows } from "./elements.js";
import { formatAge, formatValue } from "./format.js";
import { describeAuthor, findWriteRestriction, isDeviceRemoved } from "./household.js";
import { h } from "./preact.js";
import { readQuery } from "./queries.js";

const PAGE_ITEM_COUNT = 20;
const SEARCH_HIT_COUNT = 50;
const SHORT_VALUE_LENGTH = 2000;

function renderScopeSelect(state, label) {
  const options = [["", "Everyone"], ...state.scopeNames.map((name) => [name, name])];
  return createSelect(state, label, "memoryScope", options, { memoryPages: [] });
}

/** `draft.token` is the read from which the edit began, so a version that arrives meanwhile stays as a conflict. */
function renderEditor(state, draft) {
  const { key, token, text, hasCrLf } = draft;
  // If the selected scope has been deleted, the write of a new item fails, so that it does not reach everyone.
  const scope = token ? draft.scope : state.view.memoryScope || undefined;
  const updateDraft = (name) => (event) => state.updateView({ draft: { ...draft, [name]: event.currentTarget.value } });
  const saveDraft = async () => {
    // A text area turns every line break into a line feed.
    const value = hasCrLf ? text.replace(/\r?\n/g, "\r\n") : text;
    const replaces = token ?? (await callOperation("get", { scope, key }).then(requireAbsence));
    await callOperation("put", { scope, key, value, replaces });
    state.updateView({ draft: undefined, savedKey: key });
  };
  return createElement(
    "article",
    "",
    token ? createElement("h3", "", ...renderKey(draft)) : h("label", null, "Key", h("input", { name: "key", value: key, onInput: updateDraft("key"), autocapitalize: "off" })),
    !token && (scope || state.scopeNames.length > 0) && renderScopeSelect(state, "Save in"),
    h("label", null, "Value", h("textarea", { value: text, rows: 4, onInput: updateDraft("text") })),
    createElement("div", "buttons", createButton(state, "Save", token ?? scope ?? null, saveDraft), createViewButton(state, "Discard", { draft: undefined, savedKey: undefined })),
  );
}

function requireAbsence({ key, versions, token }) {
  if (versions.length > 0) throw new Error(`${key} already exists. Find it, and edit it there.`);
  return token;
}

function renderItem(state, item) {
  const { scope, key, token, versions: [version] } = item;
  const heading = createElement("h3", "", ...renderKey(item));
  if (item.conflict) return createElement("article", "", heading, renderVersions(state, item));
  const restriction = findWriteRestriction(state, item);
  const draft = { scope, key, token, text: version.value, hasCrLf: /\r\n/.test(version.value) && !/(?<!\r)\n/.test(version.value) };
  const deleteItem = async () => confirm(`Delete ${key} on every device?`) && callOperation("delete", { scope, key, replaces: token });
  const isShortened = version.value?.length > SHORT_VALUE_LENGTH && state.view.expandedId !== getItemId(item);
  const buttons = [
    isShortened && createViewButton(state, "Show all", { expandedId: getItemId(item) }),
    !restriction && version.value !== undefined && !state.view.draft && createViewButton(state, "Edit", { draft }),
    !findWriteRestriction(state, item, true) && createButton(state, "Delete", version.version, deleteItem),
  ];
  return createElement(
    "article",
    "",
    heading,
    createElement("pre", "", formatValue(version, isShortened ? SHORT_VALUE_LENGTH : Infinity)),
    renderNote(`${describeAuthor(state, version.device)}, ${formatAge(version.timestamp_ms)}`),
    restriction && renderNote(restriction),
    createElement("div", "buttons", buttons),
  );
}

/** Returns the prefixes of a leaf that stores only a part of `scope`. It can list only within one of them. */
function listPartialPrefixes({ subscription: { leaf, prefixes } }, scope) {
  return leaf && !scope && !prefixes.includes("") ? prefixes : [];
}

function renderPrefixChoice(state, scope) {
  const prefixes = listPartialPrefixes(state, scope);
  const buttons = prefixes.map((memoryPrefix) => createViewButton(state, memoryPrefix, { memoryPrefix, memoryPages: [] }));
  return prefixes.length > 1 && createElement("div", "buttons", renderNote(`Showing ${state.view.memoryPrefix || prefixes[0]}`), buttons);
}

function readPage(state, scope) {
  const { memoryQuery = "", memoryPages: pages = [] } = state.view;
  const prefix = state.view.memoryPrefix || (listPartialPrefixes(state, scope)[0] ?? "");
  return memoryQuery.trim()
    ? readQuery("search", { scope, prefix, query: memoryQuery, limit: SEARCH_HIT_COUNT })
    : readQuery("list", { scope, prefix, limit: PAGE_ITEM_COUNT, page: pages.at(-1) });
}

function renderResults(state, scope) {
  const { memoryPages: pages = [], draft } = state.view;
  const { response, error } = readPage(state, scope);
  const items = (response?.items ?? []).map((item) => ({ ...item, scope }));
  const emptyText = state.scopeNames.length > 0 ? `Nothing matches in ${scope ? `scope ${scope}` : "the items for everyone"}. Each scope is searched by itself.` : "Nothing matches.";
  const isEdited = (item) => draft?.token && getItemId(item) === getItemId(draft);
  return [
    // A saved item may no longer be among the results.
    !draft && state.view.savedKey && renderNote(`Saved ${state.view.savedKey}.`),
    // The draft stays when its item leaves the results.
    draft && !items.some(isEdited) && renderEditor(state, draft),
    renderRows(items, getItemId, (item) => (isEdited(item) ? renderEditor(state, draft) : renderItem(state, item)), error ?? (response ? emptyText : "Loading…")),
    response?.has_more && renderNote(`These are the best ${items.length}. Add a word to narrow the search.`),
    createElement(
      "div",
      "buttons",
      pages.length > 0 && createPageButton(state, "Previous", { memoryPages: pages.slice(0, -1) }),
      response?.next_page && createPageButton(state, "Next", { memoryPages: [...pages, response.next_page] }),
    ),
  ];
}

function renderErasure(state, scope) {
  const { memoryPrefix: prefix, memoryQuery = "" } = state.view;
  // The hits of a search would suggest that only they are erased.
  if (memoryQuery.trim() || isDeviceRemoved(state)) return null;
  const location = `${scope ? ` in scope ${scope}` : ""}, from every device and the cloud.`;
  // A leaf would erase the household's items that it does not store.
  if (!readPage(state, scope).response) return null;
  if (prefix) {
    const rulePrefixes = Object.keys(state.policy.writers ?? {}).filter((name) => name.startsWith(prefix));
    if ([prefix, ...rulePrefixes].some((key) => findWriteRestriction(state, { scope, key }, true))) return null;
    const consequence = `This erases every key that starts with ${prefix}${location}`;
    return createErasureButton(state, "Erase all of these", prefix, consequence, () => callOperation("erase", { scope, prefix }));
  }
  return scope && createErasureButton(state, "Delete this scope", scope, `This erases everything${location}`, () => callOperation("scope/delete", { name: scope }));
}

export function renderMemory(state) {
  const scope = state.scopeNames.find((name) => name === state.view.memoryScope);
  const reset = { memoryPages: [], savedKey: undefined };
  const isAdding = state.view.draft && !state.view.draft.token;
  return [
    createElement(
      "div",
      "fields",
      createField(state, "Words", "memoryQuery", { type: "search" }, reset),
      createField(state, "Key starts with", "memoryPrefix", {}, reset),
      state.scopeNames.length > 0 && !isAdding && renderScopeSelect(state, "Scope"),
      !state.view.draft && !findWriteRestriction(state, { scope, key: state.view.memoryPrefix ?? "" }) && createViewButton(state, "Add", { memoryScope: scope, draft: { key: state.view.memoryPrefix ?? "", text: "" } }),
    ),
    renderPrefixChoice(state, scope),
    renderResults(state, scope),
    renderErasure(state, scope),
  ];
}
