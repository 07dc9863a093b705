// Brings a part of the page up to date in place, so that a refresh keeps the focus, the selected text and
// the scroll position. An element with a `data-key` only ever stands for the same thing: a row that has the
// focus never turns into another job's row.

const keyOf = (node) => node.dataset?.key;

function patchNode(node, wanted) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== wanted.data) node.data = wanted.data;
    return;
  }
  if (node.isEqualNode(wanted)) return;
  for (const name of node.getAttributeNames()) {
    if (!wanted.hasAttribute(name) && name !== "open") node.removeAttribute(name);
  }
  for (const { name, value } of wanted.attributes) {
    if (node.getAttribute(name) !== value) node.setAttribute(name, value);
  }
  patch(node, ...wanted.childNodes);
}

// Makes the children of `parent` equal to `children`. Listeners are not copied, so set them on `parent`.
export function patch(parent, ...children) {
  const wanted = children.flat().filter((child) => child != null)
    .map((child) => child instanceof Node ? child : new Text(child));
  const keys = new Set(wanted.map(keyOf));
  const keyed = new Map();
  for (const node of [...parent.children].filter(keyOf)) {
    if (keys.has(keyOf(node))) keyed.set(keyOf(node), node);
    else node.remove();
  }
  let next = parent.firstChild;
  for (const child of wanted) {
    const alike = next?.nodeName === child.nodeName && !keyOf(next) ? next : null;
    const old = keyOf(child) ? keyed.get(keyOf(child)) : alike;
    if (old) patchNode(old, child);
    if (old && old === next) next = next.nextSibling;
    else parent.insertBefore(old ?? child, next);
  }
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}
