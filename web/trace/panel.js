// The side panel: one event in words, its source line, and the state that it leaves.
/* global html, prose, byId */

const kLinesAround = 2;
const kMostSlots = 256;

function requestNote(trace, number) {
  const request = trace.requests[number - 1];
  const facts = [];
  if (request.repeats != null) facts.push(`it repeats #${request.repeats}`);
  if (request.failed != null) facts.push(`fails at event ${request.failed + 1}`, request.story);
  if (request.lostWithAdapter) facts.push("what it wrote is lost with the adapter");
  const fate = facts.length === 0 ? "" : `: ${facts.join("; ")}`;
  return html("p", {class: "note"}, `#${number} is `, html("code", {}, request.text), `${fate}.`);
}

function violationOf(trace) {
  if (trace.kind === "witness") return html("p", {}, html("b", {}, prose(trace.message)));
  return html("p", {class: "alarm"}, html("b", {}, trace.kind), prose(`: ${trace.message}`));
}

function describeEvent(trace, index) {
  const event = trace.events[index];
  const parts = [];
  if (event) {
    const numbers = new Set([event.request, ...event.failed, ...event.lost].filter((n) => n != null));
    parts.push(html("p", {}, html("b", {}, trace.lanes[event.lane].name), ` ${event.text}`),
               ...[...numbers].map((number) => requestNote(trace, number)));
  } else {
    parts.push(html("p", {}, html("b", {}, "The initial state.")),
               html("p", {class: "note"}, "Step with the arrow keys, or click an event."));
  }
  if (index === trace.events.length - 1) {
    parts.push(violationOf(trace));
  }
  return parts;
}

function listing(trace, where) {
  if (!where) return [html("h2", {}, "No source line"), html("div", {class: "listing"})];
  const [file, line] = where;
  const first = Math.max(1, line - kLinesAround);
  const lines = trace.files[file].text.split("\n").slice(first - 1, line + kLinesAround);
  return [html("h2", {}, `${trace.files[file].name}:${line}`),
          html("div", {class: "listing"}, lines.map((text, offset) =>
            html("div", {class: first + offset === line ? "here" : ""},
                 html("span", {}, String(first + offset)), text)))];
}

function namedRow(name, value) {
  return html("div", {class: "row"}, html("span", {class: "name"}, name), value);
}

// Of a long array, only the words that the trace changes.
function arrayRow(trace, array, values, changed) {
  let cells = Array.from({length: array.size}, (_, offset) => array.first + offset);
  if (cells.length > kMostSlots) cells = cells.filter((cell) => trace.everChanged.has(cell));
  const slots = cells.map((cell) => html("span", {class: changed.has(cell) ? "slot changed" : "slot"},
    array.shape.length === 0 ? null : html("small", {}, trace.cells[cell].name.slice(array.name.length)),
    values[cell]));
  return namedRow(`${trace.hosts[array.host]}.${array.name}`, html("span", {class: "value slots"}, slots));
}

// Leaves out what stays empty all through the trace.
function ownerSections(trace, values, changed) {
  const owners = new Map();
  trace.cells.forEach((cell, index) => {
    if (cell.kind === "word" || (!trace.everChanged.has(index) && cell.initial === "")) return;
    if (!owners.has(cell.owner)) owners.set(cell.owner, []);
    const style = changed.has(index) ? "value changed" : "value";
    owners.get(cell.owner).push(namedRow(cell.name, html("span", {class: style}, values[index] || "–")));
  });
  return [...owners].map(([owner, rows]) => html("section", {}, html("h2", {}, owner), rows));
}

// For a trace that is too long to have events.
export function showEndOnly(trace) {
  byId("event").replaceChildren(violationOf(trace));
  byId("source").replaceChildren(...listing(trace, trace.where));
}

// `index` is -1 before the first event.
export function showPanel(trace, index) {
  const event = trace.events[index];
  const values = trace.cells.map((cell) => cell.initial);
  for (const past of trace.events.slice(0, index + 1)) {
    for (const [cell, value] of past.updates) values[cell] = value;
  }
  const changed = new Set(event?.updates.map(([cell]) => cell));
  const blamed = index === trace.events.length - 1 ? trace.where : null;
  byId("event").replaceChildren(...describeEvent(trace, index));
  byId("source").replaceChildren(...listing(trace, blamed ?? event?.where));
  byId("state").replaceChildren(
    html("section", {id: "memory"}, html("h2", {}, "Memory"),
         trace.arrays.map((array) => arrayRow(trace, array, values, changed))),
    ...ownerSections(trace, values, changed));
}
