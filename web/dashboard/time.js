// Where the workers' time went: in a night, and in one job.
import { html } from "../trace/dom.js";
import { bar, figure, jobLink, table } from "./parts.js";
import { compact, duration } from "./words.js";

const MOST_SHARES = 10;

const sum = (numbers) => numbers.reduce((all, number) => all + number, 0);
const percent = (part, whole) => `${(100 * part / whole).toFixed(part < whole / 10 ? 1 : 0)}%`;

// `seconds` are by name. The largest come first.
function shareTable(heading, seconds) {
  const whole = sum(Object.values(seconds));
  return html("div", {}, table([
    [heading, "", ([name]) => name],
    ["", "", ([, part]) => bar([["busy", part]], whole)],
    ["Share", "number", ([, part]) => percent(part, whole)],
  ], Object.entries(seconds).toSorted(([, a], [, b]) => b - a).slice(0, MOST_SHARES), ([name]) => name));
}

const rankedJobs = (heading, jobs, last) => html("div", {}, table([
  ["Job", "id", ({ job }) => jobLink(job)],
  [heading, "", ({ variant, user }) => `${variant} (${user})`],
  ["States", "number", ({ states }) => compact(states)],
  last,
], jobs, ({ job }) => job));

// `time` is that of the API's report.
export function nightTime(time) {
  const { worker_seconds: held, idle_worker_seconds: idle, states } = time;
  return [
    html("summary", {}, "Where the workers' time went"),
    html("div", { class: "figures" },
      figure("Held by finished jobs", duration(held), "of one worker"),
      figure("For each state", states > 0 ? `${compact(1e6 * held / states)} µs` : "-"),
      figure("Idle", percent(idle, held + idle), "while these jobs ran")),
    html("div", { class: "shares" }, shareTable("Activity", time.by_activity),
      shareTable("Search", time.by_search), shareTable("User", time.by_user)),
    html("div", { class: "shares" },
      rankedJobs("The dearest", time.dearest,
        ["Share", "number", (job) => percent(job.worker_seconds, held)]),
      rankedJobs("The last to end", time.last,
        ["After", "number", (job) => duration(job.finished_at - time.started_at)])),
  ];
}

// `searches` is a result's `worker_seconds`.
export function jobTime(searches) {
  const [bySearch, byActivity] = [{}, {}];
  for (const [search, activities] of Object.entries(searches)) {
    bySearch[search] = sum(Object.values(activities));
    for (const [name, seconds] of Object.entries(activities)) {
      byActivity[name] = (byActivity[name] ?? 0) + seconds;
    }
  }
  return [html("p", {}, `It took ${duration(sum(Object.values(bySearch)))} of one worker.`),
          html("div", { class: "shares" }, shareTable("Activity", byActivity),
            shareTable("Search", bySearch))];
}
