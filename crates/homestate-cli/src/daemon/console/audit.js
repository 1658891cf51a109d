// "Why did it do that?": what one action read, sent and was allowed.

import { createElement, renderKey, renderNote } from "./elements.js";
import { formatAmount, formatTime, formatValue } from "./format.js";
import { describeAuthor, findCurrency } from "./household.js";
import { h } from "./preact.js";
import { readQuery } from "./queries.js";

function renderRead({ scope, key, is_prefix, items, has_all_items }) {
  const renderItem = (item) => [is_prefix && createElement("code", "", item.key), createElement("pre", "", formatValue(item, 500))];
  return createElement(
    "div",
    "version",
    createElement("p", "", is_prefix ? "Everything under " : "", ...renderKey({ scope, key })),
    items.map(renderItem),
    has_all_items ? items.length === 0 && renderNote("Nothing was stored.") : renderNote("Some of what it read has changed since, or is not shown."),
  );
}

function describePolicy({ consistency, budget, max_amount, required_reads, grant, approval }, format) {
  return [
    { gated: "The cloud decides it.", escrow: "A device may decide it within its share.", local: "A device decides it." }[consistency],
    budget && `It spends from ${budget}.`,
    typeof max_amount === "number" && `It costs at most ${format(max_amount)}.`,
    required_reads?.length > 0 && `It must read ${required_reads.join(", ")}.`,
    grant && `It needs the grant ${grant}.`,
    approval && `It needs an approval${typeof approval.above === "number" ? ` above ${format(approval.above)}` : ""}.`,
  ].filter(Boolean).join(" ");
}

export function renderAudit(state, request_id) {
  const { response: audit, error } = readQuery("action/audit", { request_id });
  if (!audit) return renderNote(error ?? "Loading…");
  const format = (amount) => formatAmount(amount, findCurrency(state, audit.status.spend?.budget ?? audit.policy?.budget));
  const describeStep = ({ device, member }, timeMs) => [describeAuthor(state, device, member ?? undefined), timeMs && formatTime(timeMs)].filter(Boolean).join(", ");
  const renderJson = (json) => json !== null && createElement("pre", "", JSON.stringify(json, null, 2));
  const entries = [
    ["Submitted", describeStep(audit, audit.submitted_at_ms)],
    ["Approved", audit.approved_by && describeStep(audit.approved_by, audit.answered_at_ms)],
    ["Denied", audit.denied_by && describeStep(audit.denied_by, audit.answered_at_ms)],
    ["Decided", audit.decided_at_ms && formatTime(audit.decided_at_ms)],
    [audit.status.outcome ? "Charged" : "Charged until its outcome", audit.status.spend && audit.status.charged !== null && format(audit.status.charged)],
    ["Charged without an approval", audit.unapproved_amount > 0 && format(audit.unapproved_amount)],
    ["Policy", audit.policy && describePolicy(audit.policy, format)],
    ["Payload", renderJson(audit.payload) || (audit.has_detail && audit.device !== state.status.device && "None is shown: it may be only on the device that submitted it.")],
    ["Result", renderJson(audit.status.result)],
    ["It read", audit.has_detail && (audit.reads.length > 0 ? audit.reads.map(renderRead) : audit.omitted_read_count === 0 && "Nothing")],
    ["Reads that are not shown", audit.omitted_read_count > 0 && String(audit.omitted_read_count)],
    ["Details", !audit.has_detail && "They are no longer kept."],
  ];
  return h("dl", null, entries.filter(([, content]) => content).map(([term, content]) => [h("dt", null, term), h("dd", null, content)]));
}
