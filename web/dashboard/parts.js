// The pieces that several views are built from.
import { html, svg } from "../trace/dom.js";
import { linkTo } from "./route.js";

export function badge(kind, text = kind) {
  return html("span", { class: `badge ${kind}` }, text);
}

// A job that goes on may already have met a violation. One that was expected is not drawn as an alarm.
export function verdictBadge({ verdict, state, violation, standing, cause }) {
  if (cause === "not_reached") return badge(cause, "not reached");
  const calm = standing === "as_expected" && verdict !== "safe" ? " expected" : "";
  const found = violation && badge(`violation${calm}`, `violation (${violation.kind})`);
  if (verdict === "violation") return found;
  const own = badge((verdict ?? state) + calm, verdict ?? state);
  return found && !verdict ? html("span", {}, own, " ", found) : own;
}

// How a judged job's verdict compares with what was expected. Null where that goes without saying.
export function standingNote({ standing, verdict, expected, cause }) {
  if (!standing || cause === "not_reached") return null;
  if (standing === "as_expected") return verdict === "safe" ? null : faint(" as expected");
  return html("b", { class: "weak" }, verdict === expected ? " undecided" : ` expected ${expected}`);
}

export function jobLink(id) {
  return html("a", { href: linkTo(`job/${id}`) }, id);
}

export function faint(...children) {
  return html("span", { class: "faint" }, ...children);
}

export function section(title, ...children) {
  return html("section", {}, html("h2", {}, title), ...children);
}

export function figure(label, value, note = "") {
  return html("div", { class: "figure" }, faint(label), html("b", {}, value), html("small", {}, note));
}

// A count that is also a filter: a link that is marked while its filter is on.
export function countLink(kind, label, count, href, chosen) {
  const attributes = { class: `figure count ${kind}`, href, "aria-current": chosen };
  return html("a", attributes, faint(label), html("b", {}, count));
}

// One bar of parts, each a class and an amount, out of `total`.
export function bar(parts, total) {
  let x = 0;
  const box = { class: "bar", viewBox: "0 0 100 1", preserveAspectRatio: "none", "aria-hidden": true };
  return svg("svg", box, parts.map(([kind, amount]) => {
    const width = total > 0 ? 100 * amount / total : 0;
    x += width;
    return svg("rect", { class: kind, x: x - width, width, height: 1 });
  }));
}

// Each column is a heading, a class, and a function from an item to the cell's content.
export function table(columns, items, keyOf) {
  const head = columns.map(([heading, kind]) => html("th", { class: kind, scope: "col" }, heading));
  const row = (item) => html("tr", keyOf ? { "data-key": keyOf(item) } : {},
    columns.map(([, kind, cell]) => html("td", { class: kind }, cell(item))));
  return html("table", {}, html("thead", {}, html("tr", {}, head)), html("tbody", {}, items.map(row)));
}

// Each link is a text and an address, which is null where there is no such page.
export function pager(text, ...links) {
  const linkOf = ([name, href]) => html("a", href ? { href } : { "aria-disabled": true }, name);
  return html("p", { class: "pager" }, faint(text), links.some(([, href]) => href) ? links.map(linkOf) : []);
}

export function field(label, control) {
  return html("label", { class: "field" }, faint(label), control);
}

// Pairs of a term and its description. A pair without a description is left out.
export function facts(pairs) {
  return html("dl", {}, pairs.filter(([, value]) => value)
    .flatMap(([term, value]) => [html("dt", {}, term), html("dd", {}, value)]));
}
