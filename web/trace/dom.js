// Makes elements. A string among the children becomes a text node, so users' text is never parsed.
// The page joins its scripts into one module, so each names what it takes from the others as a global.

function filled(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  for (const child of children.flat()) if (child != null) node.append(child);
  return node;
}

export function html(tag, attributes, ...children) {
  return filled(document.createElement(tag), attributes, children);
}

export function svg(tag, attributes, ...children) {
  const namespace = document.querySelector("svg").namespaceURI;
  return filled(document.createElementNS(namespace, tag), attributes, children);
}

// A sentence, with what stands between backticks as code. They stay, since they may be part of a user's text.
export function prose(text) {
  return text.split(/(`[^`]*`)/).map((part, index) => index % 2 === 1 ? html("code", {}, part) : part);
}

export function byId(id) {
  return document.getElementById(id);
}
