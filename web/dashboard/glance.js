// The night at a glance: counts by verdict, progress, time and rate; and the same counts for each user.
import { html } from "../trace/dom.js";
import { bar, countLink, figure, table } from "./parts.js";
import { linkTo } from "./route.js";
import { commas, compact, counted, duration, moment } from "./words.js";

export const VERDICTS = ["safe", "violation", "incomplete", "not_reached"];
export const KINDS = [...VERDICTS, "running", "queued"];

export const kindText = (kind) => kind.replace("_", " ");

// Only ladders have rungs that are not reached.
const kindsIn = (summary) => KINDS.filter((kind) => kind !== "not_reached" || summary[kind] > 0);
const progressBar = (counts) => bar(kindsIn(counts).map((kind) => [kind, counts[kind]]), counts.jobs);

function timeFigure(summary, now) {
  const { first_submitted_at: first, last_finished_at: last } = summary;
  if (!first) return figure("Since the first submission", "-");
  return summary.queued + summary.running > 0
    ? figure("Since the first submission", duration(now - first), moment(first))
    : figure("First submission to last verdict", duration(last - first), `from ${moment(first)}`);
}

// `fleet` is null while there is no scheduler.
function rateFigure(fleet) {
  if (!fleet) return figure("The fleet's rate", "-", "no scheduler");
  const rate = fleet.workers.reduce((sum, worker) => sum + worker.states_per_s, 0);
  const busy = fleet.workers.filter((worker) => worker.jobs.length > 0).length;
  return figure("The fleet's rate", `${compact(rate)} states/s`,
    `${commas(busy)} of ${counted(fleet.workers.length, "worker")} busy`);
}

// The jobs that `--assumptions` gave rise to count under no verdict, since nobody submitted them.
function weakenedCount({ jobs, queued, running }, query) {
  const chosen = query.show === "weakened";
  const href = linkTo("", { ...query, before: "", show: chosen ? "" : "weakened" });
  const left = queued + running;
  return jobs === 0 ? null : countLink(left > 0 ? "running" : "queued", "weaker fabrics",
    left > 0 ? `${commas(jobs - left)} of ${commas(jobs)}` : commas(jobs), href, chosen);
}

export function glance(summary, fleet, query, now) {
  const finished = summary.jobs - summary.queued - summary.running;
  const counts = kindsIn(summary).map((kind) => {
    const chosen = query.show === kind;
    const href = linkTo("", { ...query, before: "", show: chosen ? "" : kind });
    return countLink(summary[kind] > 0 ? kind : "none", kindText(kind), commas(summary[kind]), href, chosen);
  });
  return [
    html("div", { class: "figures" },
      figure("Finished", `${commas(finished)} of ${commas(summary.jobs)}`,
        `${compact(summary.states)} states in those`),
      timeFigure(summary, now), rateFigure(fleet), counts, weakenedCount(summary.weakened, query)),
    progressBar(summary),
  ];
}

export function userTable(summary, query) {
  const count = (kind) => [kindText(kind), "number", ([user, counts]) => counts[kind] === 0 ? "" :
    html("a", { href: linkTo("", { ...query, before: "", user, show: kind }) }, commas(counts[kind]))];
  return table([
    ["User", "", ([user]) => html("a", { href: linkTo("", { ...query, before: "", user }) }, user)],
    ["Progress", "", ([, counts]) => progressBar(counts)],
    ...kindsIn(summary).map(count),
    ["Finished states", "number long", ([, counts]) => compact(counts.states)],
  ], Object.entries(summary.users), ([user]) => user);
}
