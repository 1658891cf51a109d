// A click counts only on a button whose subject and position the user has had time to see. Otherwise the second half
// of a double click would act on the row that moved up, and a version that has just arrived would be discarded unread.

const SETTLE_MS = 1000;

/** By button: its subject and position, and the timer that enables it. */
const observations = new WeakMap();

/** Call it after each render. It disables each button that is new, has moved or has another `data-subject`. */
export function guardButtons(root) {
  for (const button of root.querySelectorAll("button[data-subject]")) {
    const { left, top } = button.getBoundingClientRect();
    const signature = JSON.stringify([button.dataset.subject, Math.round(left + scrollX), Math.round(top + scrollY)]);
    if (observations.get(button)?.signature === signature) continue;
    clearTimeout(observations.get(button)?.timer);
    // Unlike `disabled`, this keeps the focus.
    button.setAttribute("aria-disabled", "true");
    observations.set(button, { signature, timer: setTimeout(() => button.removeAttribute("aria-disabled"), SETTLE_MS) });
  }
}

export function isDeliberateClick(event) {
  return event.detail <= 1 && !event.currentTarget.hasAttribute("aria-disabled");
}
