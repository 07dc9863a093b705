// Jobs as the rows of a table.
import { html, prose } from "../trace/dom.js";
import { cancelButton } from "./cancel.js";
import { faint, jobLink, standingNote, table, verdictBadge } from "./parts.js";
import { linkTo } from "./route.js";
import { assignments, compact, counted, duration, rangeText, statesOf, weakeningLabel, whyRunAgain }
  from "./words.js";

function note(job) {
  if (job.waiting) return `waits for ${job.waiting}`;
  if (job.state === "queued") return "";
  if (job.state === "running") {
    return (job.depth === null ? "" : `depth ${job.depth}, `) +
      `${compact(job.states_per_second)} states/s on ` + counted(job.workers, "worker") +
      (job.expected_states ? `; likely ${rangeText(job.expected_states)} states in all` : "") +
      (job.purpose ? `. ${job.purpose}` : "");
  }
  if (job.verdict === "violation") return job.violation.message;
  if (job.verdict === "incomplete") return job.reason;
  return job.caveats.length > 0 ? `${counted(job.caveats.length, "caveat")}: ${job.caveats.join(" ")}` : "";
}

function noteCell(job) {
  const kind = job.state === "running" ? "note faint"
    : job.caveats?.length > 0 ? "clipped weak" : "clipped faint";
  return html("div", { class: kind, title: note(job) }, prose(note(job)));
}

// The jobs that weaken a `safe`: a link to each that does not hold, and a count of the rest.
function weakenedCell({ weakenings }) {
  const own = (weakenings ?? []).filter((item) => item.job && !item.other_build);
  const having = (verdict) => own.filter((item) => item.verdict === verdict);
  const links = (words, items) => items.length === 0 ? [] : [words, ...items.flatMap((item, place) => [
    place > 0 ? ", " : "", html("a", { href: linkTo(`job/${item.job}`) }, weakeningLabel(item))]), ". "];
  const count = (words, items) => items.length === 0 ? [] : [`${items.length} ${words}. `];
  const parts = [...links("Breaks with ", having("violation")),
                 ...links("Unknown with ", having("incomplete")),
                 ...links("Another build searched ", (weakenings ?? []).filter((item) => item.other_build)),
                 ...count("safe", having("safe")), ...count("unfinished", having(null))];
  return parts.length === 0 ? null : html("div", { class: "weakened" }, faint("Weaker fabrics: "), parts);
}

function verdictCell(job, cluster) {
  const method = job.verdict === "safe" && job.method && job.method !== "breadth-first";
  return [verdictBadge(job), standingNote(job),
          job.weakens && faint(" weakens job ", jobLink(job.weakens)),
          method ? faint(` by ${job.method}`) : null, job.reused_from && faint(" reused"),
          job.fabric_version < cluster.fabric_version ? faint(` on fabric ${job.fabric_version}`) : null,
          job.voided_by && job.state !== "finished" ? html("div", { class: "weak" }, whyRunAgain(job)) : null,
          noteCell(job), weakenedCell(job)];
}

function actionCell(job, cluster) {
  return [traceLink(job), " ", cancelButton(job, cluster, job.weakenings)];
}

function variantCell(job) {
  return [html("a", { href: linkTo(`job/${job.job}`), tabindex: -1 }, job.file),
          html("div", { class: "params faint" }, assignments(job.params) + (job.more_params ? " ..." : ""))];
}

function traceLink(job) {
  const href = linkTo(`job/${job.job}/trace`);
  return job.has_trace ? html("a", { href, "aria-label": `Trace of job ${job.job}` }, "Trace") : null;
}

export function jobTable(jobs, cluster) {
  return table([
    ["Job", "id", (job) => jobLink(job.job)],
    ["User", "user", (job) => job.user],
    ["Variant", "", variantCell],
    ["Verdict", "", (job) => verdictCell(job, cluster)],
    ["States", "number long", (job) => job.state === "queued" ? "" : statesOf(job)],
    ["Time", "number", (job) => job.state === "queued" ? "" : duration(job.seconds)],
    ["", "action", (job) => actionCell(job, cluster)],
  ], jobs, (job) => job.job);
}
