// The actions that this browser has asked to cancel. The gate may commit one first, even days later, and the page
// must then show it although it needs no other attention.

const STORAGE_KEY = "homestate-cancellations";

const readIds = () => JSON.parse(localStorage.getItem(STORAGE_KEY) ?? "[]");
const getId = ({ device, request_id }) => `${device}/${request_id}`;

export function setCancellationRequested(action, isRequested) {
  const others = readIds().filter((id) => id !== getId(action));
  localStorage.setItem(STORAGE_KEY, JSON.stringify(isRequested ? [...others, getId(action)] : others));
}

/** Adds `is_cancellation_lost` to each action that committed, and was not stopped, after a request to cancel it. */
export function markLostCancellations(actions) {
  const ids = new Set(readIds());
  const isLost = (action) => ids.has(getId(action)) && action.state === "committed" && action.outcome !== "not_run";
  return actions.map((action) => (isLost(action) ? { ...action, is_cancellation_lost: true } : action));
}
