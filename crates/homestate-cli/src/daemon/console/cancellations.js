// A cancellation that came after the commit needs attention until this browser has dismissed it.

const STORAGE_KEY = "homestate-dismissed-cancellations";

const readIds = () => JSON.parse(localStorage.getItem(STORAGE_KEY) ?? "[]");
const getId = ({ device, request_id }) => `${device}/${request_id}`;

export function dismissLostCancellation(action) {
  localStorage.setItem(STORAGE_KEY, JSON.stringify([...readIds(), getId(action)]));
}

/** Adds `is_cancellation_lost` to each action with the reason `not_cancelled` that has not been dismissed. */
export function markLostCancellations(actions) {
  const dismissedIds = new Set(readIds());
  const isLost = (action) => action.reason === "not_cancelled" && !dismissedIds.has(getId(action));
  return actions.map((action) => (isLost(action) ? { ...action, is_cancellation_lost: true } : action));
}
