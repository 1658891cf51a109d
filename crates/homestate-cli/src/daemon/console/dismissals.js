// The actions whose notice this browser has dismissed. A dismissal ends when the action's label changes.

const STORAGE_KEY = "homestate-dismissed-actions";
const MAX_ID_COUNT = 10000;

const readIds = () => JSON.parse(localStorage.getItem(STORAGE_KEY) ?? "[]");

/** A hash, because the request id of a private scope must not stay in the browser. */
function getId({ device, request_id }, label) {
  let hash = 0xcbf29ce484222325n;
  for (const byte of new TextEncoder().encode(`${device}/${label}/${request_id}`)) {
    hash = BigInt.asUintN(64, (hash ^ BigInt(byte)) * 0x100000001b3n);
  }
  return hash.toString(36);
}

export function dismissAction(action, label) {
  localStorage.setItem(STORAGE_KEY, JSON.stringify([...readIds(), getId(action, label)].slice(-MAX_ID_COUNT)));
}

/** Returns a function that reports whether an action's notice with a label is dismissed. */
export function loadDismissals() {
  const ids = new Set(readIds());
  return (action, label) => ids.size > 0 && ids.has(getId(action, label));
}
