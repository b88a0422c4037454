// @ts-check
// Keeps the page current while it is visible. A hidden tab asks for nothing.

const intervalMs = 2000;
const timeoutMs = 15000;

/** @returns {Promise<void>} */
async function refresh() {
  // Unlike location.href, this never holds a password, which fetch would refuse.
  const url = location.origin + location.pathname + location.search;
  const response = await fetch(url, { signal: AbortSignal.timeout(timeoutMs) });
  const fresh = new DOMParser().parseFromString(await response.text(), "text/html").querySelector("main");
  const shown = document.querySelector("main");
  if (!fresh || !shown) throw new Error(`no page in a response with status ${response.status}`);
  if (isInUse(shown)) return;
  const scrolled = [...shown.querySelectorAll("section")].map((section) => section.scrollLeft);
  shown.replaceWith(fresh);
  fresh.querySelectorAll("section").forEach((section, i) => (section.scrollLeft = scrolled[i] ?? 0));
}

/**
 * Reports whether replacing the element would lose a selection or the keyboard's place.
 * @param {Element} element
 * @returns {boolean}
 */
function isInUse(element) {
  return Boolean(document.getSelection()?.toString() || element.querySelector(":focus-visible"));
}

const offline = /** @type {HTMLElement} */ (document.getElementById("offline"));
for (;;) {
  await new Promise((resolve) => setTimeout(resolve, intervalMs));
  if (!document.hidden) {
    offline.hidden = await refresh().then(() => true, () => false);
  }
}
