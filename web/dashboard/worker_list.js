// Workers as a map with a square for each, and as the rows of a table.
import { html } from "../trace/dom.js";
import { badge, bar, faint, jobLink, table } from "./parts.js";
import { linkTo } from "./route.js";
import { bytes, compact, duration } from "./words.js";

// Most pressing first.
export const STATES =
  ["away", "sick", "suspect", "other build", "revoked", "draining", "drained", "busy", "idle"];

const NEARLY_FULL = 0.9;
const BY_NAME = new Intl.Collator("en", { numeric: true });

export const classOf = (state) => state.replace(" ", "-");
export const byName = (a, b) => BY_NAME.compare(a.name, b.name);
export const byUrgency = (a, b) => STATES.indexOf(a.state) - STATES.indexOf(b.state) || byName(a, b);

// The table has the same links, so the keyboard and screen readers skip the squares.
export function workerMap(workers, matching) {
  return html("div", { id: "map", "aria-hidden": true }, workers.map((worker) => html("a", {
    class: classOf(worker.state) + (matching.has(worker) ? "" : " dimmed"),
    href: linkTo("workers", { find: worker.name }),
    title: `${worker.name}: ${worker.state}`,
    tabindex: -1,
  })));
}

function usage(used, limit) {
  if (limit === 0) return "";
  return [faint(`${bytes(used)} of ${bytes(limit)}`),
          bar([[used > NEARLY_FULL * limit ? "violation" : "running", used]], limit)];
}

function drainButton({ name, state }) {
  if (state === "other build" || state === "revoked") return null;
  const verb = state.startsWith("drain") ? "Resume" : state === "away" ? "Retire" : "Drain";
  return html("button", { "data-worker": name, "data-verb": verb, "aria-label": `${verb} ${name}` }, verb);
}

export function workerTable(workers, admin) {
  return table([
    ["Worker", "name", (worker) => [worker.name, " ", faint(worker.address),
                                worker.reason ? html("div", { class: "error" }, worker.reason) : null]],
    ["State", "user", (worker) => badge(classOf(worker.state), worker.state)],
    ["Jobs", "", (worker) => worker.jobs.flatMap((id) => [jobLink(id), " "])],
    ["States/s", "number", (worker) => worker.jobs.length > 0 ? compact(worker.states_per_s) : ""],
    ["Memory", "usage", (worker) => usage(worker.memory_bytes, worker.memory_limit_bytes)],
    ["Disk", "usage", (worker) => usage(worker.disk_bytes, worker.disk_limit_bytes)],
    ["Silent for", "number", (worker) => worker.silent_s < 2 ? "" : duration(worker.silent_s)],
    ["", "action", (worker) => admin ? drainButton(worker) : null],
  ], workers, (worker) => worker.name);
}
