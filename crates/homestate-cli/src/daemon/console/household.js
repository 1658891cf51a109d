// Names and rights, from the fetched state. The daemon decides; the page only omits a button that it would refuse.

const CLOUD_DEVICE = "0000000000000000";

const findDevice = (state, device) => state.devices.find((info) => info.device === device);

export function getDeviceName(state, device) {
  // A removed device has erased the list of devices.
  const fallback = device === state.status.device ? "this device" : device;
  return device === CLOUD_DEVICE ? "the cloud" : (findDevice(state, device)?.name ?? fallback);
}

export function describeAuthor(state, device, member = findDevice(state, device)?.member) {
  return member && device !== CLOUD_DEVICE ? `${member} on ${getDeviceName(state, device)}` : getDeviceName(state, device);
}

/** The cloud may close a removed device's connection before the device has received its own record. */
export function isDeviceRemoved(state) {
  const { device, last_error } = state.status;
  return Boolean(findDevice(state, device)?.removed) || (last_error ?? "").includes("this device was removed");
}

export const isOwner = (state) => !isDeviceRemoved(state) && findDevice(state, state.status.device)?.role === "owner";

/** Returns why this device may not write the item, or null. */
export function findWriteRestriction(state, { scope, key }, isDelete = false) {
  if (isDeviceRemoved(state)) return "This device was removed from the household.";
  const { role, member } = findDevice(state, state.status.device) ?? {};
  // Anyone may delete a grant, whatever the policy's writers.
  if (!scope && key.startsWith("grant/")) return role === "owner" || isDelete ? null : "Only owners may change a grant.";
  const isExcluded = ([prefix, { roles = [], members = [] }]) => key.startsWith(prefix) && !roles.includes(role) && !members.includes(member);
  const [, writers] = (!scope && Object.entries(state.policy.writers ?? {}).find(isExcluded)) || [];
  if (!writers) return null;
  const names = [...(writers.roles ?? []).map((name) => `${name}s`), ...(writers.members ?? [])];
  return names.length === 0 ? "Nobody may change this." : `Only ${new Intl.ListFormat("en").format(names)} may change this.`;
}

/** Ends a statement that something is absent. A leaf lacks other devices' actions, and most items. */
export const describeExtent = (state) => (state.subscription.leaf ? " among what this device stores" : "");

export const findCurrency = (state, budgetName) => state.budgets.find((budget) => budget.name === budgetName)?.currency;
