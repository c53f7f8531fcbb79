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

/** @returns {Promise<void>} */
async function refreshPage() {
  try {
    const response = await fetch(location.href, { signal: AbortSignal.timeout(FETCH_TIMEOUT_MS) });
    const text = await response.text();
    if (!response.ok) {
      throw new Error(text.trim());
    }
    updateChildren(document.body, new DOMParser().parseFromString(text, "text/html").body);
  } catch (error) {
    const banner = document.getElementById("health");
    if (banner !== null) {
      banner.className = "failed";
      banner.textContent = `This manager does not answer (${error}). The page is out of date; open another host's.`;
    }
  }
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}

if (location.protocol !== "file:") {
  setTimeout(refreshPage, REFRESH_INTERVAL_MS);
}
