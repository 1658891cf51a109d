// The elements that several sections use. Text is only ever a text node.

import { isDeliberateClick } from "./click-guard.js";
import { Fragment, h } from "./preact.js";

export const PAGE_ROW_COUNT = 10;

export function createElement(tag, className, ...children) {
  return h(tag, { class: className }, ...children);
}

export const renderNote = (text) => createElement("p", "muted", text);

/** `subject` is whatever the user must have seen for the click to mean `operation`. */
export function createButton(state, label, subject, operation) {
  const subjectText = JSON.stringify([label, subject]);
  const onClick = (event) => isDeliberateClick(event) && state.runClick(subjectText, label, operation);
  return h("button", { "data-subject": subjectText, "aria-busy": state.busySubjects.has(subjectText), onClick }, label);
}

/** A button for what cannot be undone. It runs `operation` only once the user has typed `name`. */
export function createErasureButton(state, label, name, consequence, operation) {
  return createButton(state, label, [name, consequence], async () => {
    const answer = prompt(`${consequence} This cannot be undone. Type ${name} to continue.`);
    if (answer === name) await operation();
    else if (answer !== null) throw new Error(`“${answer}” is not “${name}”, so nothing was changed.`);
  });
}

/** A button that changes only what the page shows. */
export function createViewButton(state, label, changes) {
  return h("button", { onClick: () => state.updateView(changes) }, label);
}

/** As `createViewButton`. The new page is shown from its start. */
export function createPageButton(state, label, changes) {
  const onClick = ({ currentTarget }) => {
    const section = currentTarget.closest("section");
    state.updateView(changes);
    if (section.getBoundingClientRect().top < 0) section.scrollIntoView();
  };
  return h("button", { onClick }, label);
}

/** A text field for `state.view[name]`. Each input also applies `changes`. */
export function createField(state, label, name, attributes = {}, changes = {}) {
  const onInput = (event) => state.updateView({ ...changes, [name]: event.currentTarget.value });
  return h("label", null, label, h("input", { name, value: state.view[name] ?? "", onInput, autocapitalize: "off", ...attributes }));
}

/** `options` are pairs of a value and its label. */
export function createSelect(state, label, name, options, changes = {}) {
  const onChange = (event) => state.updateView({ ...changes, [name]: event.currentTarget.value });
  const elements = options.map(([value, text]) => h("option", { value }, text));
  return h("label", null, label, h("select", { name, value: state.view[name] ?? options[0]?.[0], onChange }, elements));
}

export function renderRows(rows, getKey, renderRow, emptyText) {
  return rows.length === 0 ? renderNote(emptyText) : rows.map((row) => h(Fragment, { key: getKey(row) }, renderRow(row)));
}

/** Shows the page of `rows` whose index is `state.view[name]`. Those beyond the next page need not be fetched yet. */
export function renderPagedRows(state, name, rows, getKey, renderRow, emptyText, totalCount = rows.length) {
  const index = Math.max(0, Math.min(state.view[name] ?? 0, Math.ceil(rows.length / PAGE_ROW_COUNT) - 1));
  const [start, end] = [index * PAGE_ROW_COUNT, Math.min((index + 1) * PAGE_ROW_COUNT, rows.length)];
  const pager = createElement(
    "div",
    "buttons",
    index > 0 && createPageButton(state, "Previous", { [name]: index - 1 }),
    renderNote(`${start + 1} to ${end} of ${totalCount.toLocaleString()}`),
    end < totalCount && createPageButton(state, "Next", { [name]: index + 1 }),
  );
  return [renderRows(rows.slice(start, end), getKey, renderRow, emptyText), totalCount > PAGE_ROW_COUNT && pager];
}

export const getItemId = ({ scope, key }) => JSON.stringify([scope, key]);
export const describeScope = (scope) => scope && `in scope ${scope}`;
export const joinFacts = (facts) => renderNote(facts.filter(Boolean).join(" · "));

export function renderKey({ scope, key }) {
  return [createElement("code", "", key), scope && createElement("span", "muted", ` ${describeScope(scope)}`)];
}
