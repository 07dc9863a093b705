// Reads the trace, and ties the controls to the diagram and the panel.
/* global html, prose, byId, Diagram, isTrouble, showEndOnly, showPanel */

const kMostEventsWithPolling = 120;
const kNamingDelayMs = 100;  // A browser refuses to change its address too often.

const trace = JSON.parse(byId("data").textContent);
for (const event of trace.events) {
  for (const list of ["failed", "lost", "updates"]) event[list] ??= [];
}
trace.everChanged = new Set(trace.events.flatMap((event) => event.updates.map(([cell]) => cell)));

// The address names the selected event, as "#event=12", counting from 1.
const eventInAddress = () => Number(location.hash.match(/^#event=(\d+)$/)?.[1] ?? 1) - 1;

const last = trace.events.length - 1;
const diagram = new Diagram(trace, goTo);
let current = eventInAddress();
let naming = 0;

function isShown(event) {
  return !event.minor || byId("polling").checked || event === trace.events[last];
}

function goTo(index) {
  if (trace.tooLong) return showEndOnly(trace);
  current = Math.max(-1, Math.min(last, index));
  byId("slider").value = current + 1;
  byId("position").textContent = `event ${current + 1} of ${last + 1}`;
  byId("first").disabled = byId("back").disabled = current === -1;
  byId("last").disabled = byId("next").disabled = current === last;
  diagram.moveTo(current);
  showPanel(trace, current);
  clearTimeout(naming);
  naming = setTimeout(nameEvent, kNamingDelayMs);
}

// In a frame, it is the page around it that has the address.
function nameEvent() {
  if (parent !== window) parent.postMessage({event: current + 1}, "*");
  else if (current !== eventInAddress()) history.replaceState(null, "", `#event=${current + 1}`);
}

function step(direction) {
  let index = current + direction;
  while (trace.events[index] && !isShown(trace.events[index])) index += direction;
  goTo(index);
}

function nextFault() {
  const later = trace.events.findIndex((event, index) => index > current && isTrouble(event));
  const index = later >= 0 ? later : trace.events.findIndex(isTrouble);
  if (index >= 0) goTo(index);
}

function layOut() {
  if (!trace.tooLong) diagram.layOut(isShown);
  goTo(current);
}

const actions = {first: () => goTo(-1), back: () => step(-1), next: () => step(1), fault: nextFault,
                 last: () => goTo(last)};
const keys = {Home: "first", ArrowLeft: "back", ArrowUp: "back", ArrowRight: "next", ArrowDown: "next",
              f: "fault", End: "last"};
for (const [id, action] of Object.entries(actions)) byId(id).addEventListener("click", action);
document.addEventListener("keydown", (press) => {
  if (!keys[press.key] || press.ctrlKey || press.metaKey || press.altKey) return;
  press.preventDefault();
  actions[keys[press.key]]();
});
byId("slider").addEventListener("input", () => goTo(Number(byId("slider").value) - 1));
byId("polling").addEventListener("change", layOut);
window.addEventListener("resize", layOut);
window.addEventListener("hashchange", () => goTo(eventInAddress()));

document.body.classList.toggle("too-long", trace.tooLong);
document.title = `${trace.kind}: ${trace.title}`;
byId("kind").textContent = `${trace.kind} at depth ${trace.depth}`;
byId("kind").title = "The depth counts steps of the search. Each can have several events.";
if (trace.kind === "witness") byId("kind").className = "badge";
byId("title").textContent = trace.title;
// Each "#12" leads to the post of that request.
function linked(part) {
  if (typeof part !== "string") return [part];
  return part.split(/(#\d+)/).map((text, index) => {
    const request = index % 2 === 1 && !trace.tooLong ? trace.requests[text.slice(1) - 1] : undefined;
    if (!request) return text;
    const link = html("a", {href: `#event=${request.posted + 1}`}, text);
    link.addEventListener("click", (click) => {
      click.preventDefault();
      goTo(request.posted);
    });
    return link;
  });
}

byId("summary").append(...trace.summary.map((sentence, index) =>
  html(index === trace.summary.length - 1 ? "b" : "span", {}, prose(`${sentence} `).flatMap(linked))));
byId("note").textContent = trace.note;
byId("note").hidden = !trace.note;
byId("slider").max = last + 1;
byId("fault").disabled = !trace.events.some(isTrouble);
byId("polling").checked = trace.events.length <= kMostEventsWithPolling ||
  (current > 0 && trace.events[current]?.minor);
layOut();
