// The actions that wait for an approver, with their content.

import { callOperation } from "./api.js";
import { createButton, createElement, describeScope, joinFacts, renderNote, renderPagedRows } from "./elements.js";
import { formatAge, formatAmount, formatValue } from "./format.js";
import { describeAuthor } from "./household.js";

/** The actions of a group commit together, so an approval may release some that need none. */
function renderGroup({ group_actions: actions }) {
  const totals = new Map();
  for (const { spend, currency } of actions) if (spend) totals.set(currency, (totals.get(currency) ?? 0) + spend.amount);
  const describe = ({ kind, spend, currency }) => (spend ? `${kind} (${formatAmount(spend.amount, currency)})` : kind);
  const total = Array.from(totals, ([currency, amount]) => formatAmount(amount, currency)).join(" and ");
  return actions.length > 1 && createElement("p", "warning", `These commit together${total && `, for ${total} in all`}: ${actions.map(describe).join(", ")}.`);
}

export function renderApprovals(state) {
  if (state.approvals === null) return renderNote("Approvals need a connection to the cloud.");
  const renderWrite = (prefix) => ({ key, value, value_base64 }) =>
    createElement(
      "div",
      "",
      createElement("p", "", prefix, value === null ? " deletes " : " sets ", createElement("code", "", key)),
      value !== null && createElement("pre", "", formatValue({ value, value_base64 }, Infinity)),
    );
  const renderApproval = (approval) => {
    const { request_id, device, content_hash, spend } = approval;
    const facts = [request_id, describeScope(approval.scope), `from ${describeAuthor(state, device, approval.member)}`, `expires ${formatAge(approval.expires_at_ms)}`];
    const createAnswer = (label, name) =>
      createButton(state, label, [device, content_hash], () => callOperation(name, { request_id: `${device}:${request_id}`, content_hash }));
    return createElement(
      "article",
      "",
      createElement("div", "row", createElement("h3", "", approval.kind), spend && createElement("b", "", formatAmount(spend.amount, approval.currency))),
      joinFacts([...facts, approval.group_id && `in group ${approval.group_id}`]),
      renderGroup(approval),
      approval.payload !== null && createElement("pre", "", JSON.stringify(approval.payload, null, 2)),
      ...approval.writes.map(renderWrite("It")),
      ...approval.writes_on_success.map(renderWrite("If it succeeds, it")),
      approval.is_approver
        ? createElement("div", "buttons", createAnswer("Approve", "action/approve"), createAnswer("Deny", "action/deny"))
        : renderNote("It waits for another member."),
    );
  };
  return renderPagedRows(state, "approvalPage", state.approvals, ({ device, request_id }) => `${device}/${request_id}`, renderApproval, "Nothing waits for an approval.");
}
