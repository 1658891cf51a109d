// The budgets, and the form that sets an allowance.

import { callOperation } from "./api.js";
import { createButton, createElement, createField, createSelect, renderNote, renderRows } from "./elements.js";
import { formatAmount, parseAmount } from "./format.js";
import { isOwner } from "./household.js";
import { h } from "./preact.js";

/** A report that the cloud lacks has lowered an action's charge, and only the cloud returns the difference. */
function countPendingCredit({ unsynced }, budget) {
  const actions = unsynced.actions.filter(({ spend, charged }) => spend?.budget === budget.name && charged !== null);
  return actions.reduce((sum, { spend, charged }) => sum + Math.max(0, spend.amount - charged), 0);
}

function renderBudget(state, budget) {
  const format = (amount) => formatAmount(amount, budget.currency);
  const parts = [["spent", budget.spent], ["escrowed", budget.escrowed], ["free", budget.available]];
  const segments = parts.map(([name, amount]) => h("span", { class: name, style: { flexGrow: String(amount) } }));
  const legend = parts.map(([name, amount]) => createElement("span", "", createElement("span", `swatch ${name}`), `${format(amount)} ${name}`));
  const parent = state.budgets.find(({ name }) => name === budget.parent);
  const pendingCredit = countPendingCredit(state, budget);
  return createElement(
    "article",
    "",
    createElement("div", "row", createElement("h3", "", budget.name), `${format(budget.limit)} per ${budget.period}`),
    (budget.member || budget.parent) &&
      renderNote([budget.member && `For ${budget.member}.`, budget.parent && `Counts against ${budget.parent}.`].filter(Boolean).join(" ")),
    parent && parent.available < budget.limit - budget.spent - budget.escrowed &&
      renderNote(`Only ${format(parent.available)} of ${parent.name} is free, which limits this budget too.`),
    createElement("div", "bar", ...segments),
    createElement("div", "legend", ...legend),
    renderNote(`This device may spend ${format(budget.local_share)} offline.`),
    pendingCredit > 0 && createElement("p", "warning", `Up to ${format(pendingCredit)} comes back at the next sync.`),
    budget.exposure > 0 && createElement("p", "bad", `${format(budget.exposure)} over the limit.`),
  );
}

function renderAllowanceForm(state, parents) {
  const members = [...new Set(state.devices.filter((info) => !info.removed).map((info) => info.member))].sort();
  const member = members.find((name) => name === state.view.allowanceMember);
  const parent = parents.find((budget) => budget.name === state.view.allowanceParent) ?? parents[0];
  const existing = state.budgets.find((budget) => member && budget.member === member && budget.parent === parent.name);
  const period = existing?.period ?? parent.period;
  // The operation would wait for the cloud until its timeout.
  const setBudget = async (parameters) => {
    const { connected, last_error } = state.status;
    if (!connected && last_error) throw new Error("a change of a budget needs the cloud, and this device is offline.");
    await callOperation("budget/set", parameters);
  };
  const saveAllowance = async () => {
    if (!member) throw new Error("select a member.");
    const name = existing?.name ?? `${member}-${parent.name}`;
    // An ended allowance keeps its name and its parent.
    const isTaken = (budget) => budget.name === name && (budget.member || budget.parent !== parent.name);
    if (!existing && state.budgets.some(isTaken)) throw new Error(`another budget is named ${name}.`);
    const limit = parseAmount(state.view.allowanceAmount ?? "", parent.currency);
    await setBudget({ name, limit, currency: parent.currency, period, parent: parent.name, member });
  };
  // A budget cannot be deleted, and its spending stays in its parent's.
  const endAllowance = () => setBudget({ name: existing.name, limit: 0, escrow: 0, currency: existing.currency, period, member: "" });
  const onKeyDown = ({ key, currentTarget }) => key === "Enter" && currentTarget.closest(".fields").querySelector("button").click();
  const fields = [
    createSelect(state, "Member", "allowanceMember", [["", "Select…"], ...members.map((name) => [name, name])]),
    createSelect(state, "Counts against", "allowanceParent", parents.map(({ name }) => [name, name])),
    createField(state, `${parent.currency} per ${period}`, "allowanceAmount", { inputmode: "decimal", onKeyDown }),
    createButton(state, existing ? "Change it" : "Set it", [member, parent.name], saveAllowance),
    existing && createButton(state, "End it", [member, parent.name], endAllowance),
    member && renderNote(`With an allowance, ${member} can spend only that, and nothing else of ${parent.name}.`),
  ];
  const onToggle = (event) => state.updateView({ isAllowanceOpen: event.currentTarget.open });
  const content = state.view.isAllowanceOpen && createElement("div", "fields", fields);
  return h("details", { open: state.view.isAllowanceOpen, onToggle }, h("summary", null, "Set an allowance"), content);
}

export function renderBudgets(state) {
  const parents = state.budgets.filter((budget) => !budget.member);
  return [
    renderRows(state.budgets, (budget) => budget.name, (budget) => renderBudget(state, budget), "No budgets."),
    isOwner(state) && parents.length > 0 && renderAllowanceForm(state, parents),
  ];
}
