// Restores the scroll position of a history entry. The browser would do that before the view has its content.

/** The positions by the ID in each entry's state. @type {Map<string, number>} */
const positions = new Map();
let entryID = "", pendingPosition = 0;

/** Precedes each replacement of the view. */
export function switchScrollPosition() {
  positions.set(entryID, pendingPosition || scrollY);
  if (!history.state?.entryID) {
    history.replaceState({ entryID: crypto.randomUUID() }, "");
  }
  pendingPosition = history.state.entryID === entryID ? 0 : positions.get(history.state.entryID) ?? 0;
  entryID = history.state.entryID;
}

/** Scrolls as the content arrives, until the position is reached or the user acts. */
function applyPendingPosition() {
  if (pendingPosition) {
    scrollTo(0, pendingPosition);
    pendingPosition = scrollY < pendingPosition - 1 ? pendingPosition : 0;
  }
}

history.scrollRestoration = "manual";
new MutationObserver(applyPendingPosition).observe(document.body, { childList: true, subtree: true });
for (const type of ["wheel", "pointerdown", "keydown"]) {
  addEventListener(type, () => (pendingPosition = 0), { passive: true });
}
