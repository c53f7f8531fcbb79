// Refreshes the page in place, which keeps the scroll positions and the keyboard focus.
const REFRESH_INTERVAL_MS = 2000;
const FETCH_TIMEOUT_MS = 4000;

/**
 * Makes the children of `current` equal to those of `next`, and keeps every node that it can.
 * @param {Node} current
 * @param {Node} next
 * @returns {void}
 */
function updateChildren(current, next) {
  const nextChildren = [...next.childNodes];
  nextChildren.forEach((nextChild, index) => {
    const child = current.childNodes[index];
    if (child === undefined) {
      current.appendChild(nextChild);
    } else if (
      child instanceof Element &&
      nextChild instanceof Element &&
      child.tagName === nextChild.tagName
    ) {
      updateElement(child, nextChild);
    } else if (!child.isEqualNode(nextChild)) {
      child.replaceWith(nextChild);
    }
  });
  for (const surplus of [...current.childNodes].slice(nextChildren.length)) {
    surplus.remove();
  }
}

/**
 * @param {Element} current
 * @param {Element} next
 * @returns {void}
 */
function updateElement(current, next) {
  if (current.isEqualNode(next)) {
    return;
  }
  for (const name of current.getAttributeNames().filter((name) => !next.hasAttribute(name))) {
    current.removeAttribute(name);
  }
  for (const { name, value } of next.attributes) {
    current.setAttribute(name, value);
  }
  updateChildren(current, next);
}

/**
 * Updates the body. Rows can shift, so the focus follows its link, or leaves one that has gone.
 * @param {Document} next
 * @returns {void}
 */
function updatePage(next) {
  const focused = document.activeElement;
  const link = focused?.getAttribute("href");
  const container = focused?.closest("section, #domains, #objects");
  updateElement(document.body, next.body);
  if (
    focused instanceof HTMLElement &&
    link &&
    document.activeElement?.getAttribute("href") !== link
  ) {
    focused.blur();
    const links = [...(container?.querySelectorAll("a") ?? [])];
    links.find((other) => other.getAttribute("href") === link)?.focus({ preventScroll: true });
  }
}

/**
 * @param {string} reason
 * @returns {void}
 */
function markStale(reason) {
  document.body.className = "stale";
  const banner = document.getElementById("health");
  if (banner !== null) {
    banner.className = "failed";
    banner.textContent = `This manager does not answer${reason}. The page is out of date; open another host's.`;
  }
}

/** @returns {Promise<void>} */
async function refreshPage() {
  try {
    const response = await fetch(location.href, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
    const next = new DOMParser().parseFromString(await response.text(), "text/html");
    if (response.ok) {
      updatePage(next);
    } else {
      markStale(`: ${next.body.textContent?.trim()}`);
    }
  } catch {
    markStale("");
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

if (location.protocol !== "file:") {
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}
