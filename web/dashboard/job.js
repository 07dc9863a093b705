// One job: its progress while it runs, then its result.
import { html } from "../trace/dom.js";
import { get } from "./api.js";
import { cancelButton, handleCancels } from "./cancel.js";
import { chart } from "./chart.js";
import { facts, figure, jobLink, section, standingNote, verdictBadge } from "./parts.js";
import { patch } from "./patch.js";
import { findings, grounds, methodText } from "./result.js";
import { linkTo } from "./route.js";
import { jobTime } from "./time.js";
import { hasText } from "./variants.js";
import { assignments, commas, compact, counted, duration, moment, rangeText, statesOf, whyRunAgain }
  from "./words.js";

const MOST_NAMES = 8;
const MOST_RATES = 600;

function figures(job, progress) {
  const running = job.state === "running";
  const workers = html("a", { href: linkTo("workers", { find: `job ${job.job}` }) }, commas(job.workers));
  return html("div", { class: "figures" },
    figure("States", statesOf(job)),
    job.expected_states ? figure("Likely in all", rangeText(job.expected_states)) : null,
    job.depth === null ? null : figure("Depth", commas(job.depth)),
    figure(running ? "Rate" : "Mean rate", `${compact(progress.states_per_second)} states/s`),
    figure("Time", duration(job.seconds)),
    running || job.workers > 0 ? figure("Workers", running ? workers : commas(job.workers)) : null,
    figure("Recoveries", commas(job.recoveries)));
}

function charts({ levels, state }, rates) {
  if (levels.length === 0) return null;
  const [depth, width] = levels.reduce((widest, level) => level[1] > widest[1] ? level : widest);
  // A running or cancelled job gives only a sample of its levels, which may miss the widest.
  const sampled = state === "running" || levels.length <= levels.at(-1)[0];
  const note = sampled ? `The latest level has ${commas(levels.at(-1)[1])}.`
    : `The widest level has ${commas(width)}, at depth ${depth}.`;
  return html("div", { class: "columns" },
    chart("New states at each depth", levels, note),
    rates.length === 0 ? null
      : chart("States a second", rates, "Against the job's seconds, while this page was open."));
}

function workerNames(workers) {
  const names = [...new Set(workers.map(({ name }) => name))];
  if (names.length <= MOST_NAMES) return names.join(", ");
  return html("details", {}, html("summary", {}, counted(names.length, "worker")), names.join(", "));
}

function record(job, original) {
  return [
    ["Submitted", [`${moment(job.submitted_at)} by `,
                   html("a", { href: linkTo("", { night: job.night, user: job.user }) }, job.user)]],
    ["Finished", job.finished_at && moment(job.finished_at)],
    ["Reused", job.reused_from && ["The result is that of job ", jobLink(job.reused_from),
                                   job.other_text ? "." : ", which was identical."]],
    ["Searched by", workerNames(job.searched_by ?? [])],
    ["Run again", job.voided_by && whyRunAgain(job)],
    ["Weakens", job.weakens && ["Job ", jobLink(job.weakens), ", which is ", verdictBadge(original)]],
    ["Tags", assignments(job.tags)],
  ];
}

function sourceFile({ name, text }) {
  const lines = text.replace(/\n$/, "").split("\n");
  return html("details", {}, html("summary", {}, `${name} (${counted(lines.length, "line")})`),
    html("div", { class: "source" },
      html("pre", { "aria-hidden": true }, lines.map((_, index) => index + 1).join("\n")),
      html("pre", { tabindex: 0 }, lines.join("\n"))));
}

function sourceFiles(variant) {
  if (hasText(variant)) return variant.files.map(sourceFile);
  return html("p", {}, "The text of a variant that does not compile is not kept. Mend the file itself.");
}

function heading(job, cluster, weakened, editable) {
  const href = linkTo("submit", { from: job.job });
  const edit = html("a", { class: "button", href }, "Edit and submit again");
  return html("div", { class: "heading" },
    html("div", {}, html("h1", {}, verdictBadge(job), standingNote(job), ` Job ${job.job}: ${job.file}`),
      html("code", { class: "faint" }, assignments(job.params))),
    html("p", { class: "actions" }, cancelButton(job, cluster, weakened), editable ? edit : null));
}

export function jobView({ id, refresh }) {
  const body = html("div", {});
  const source = html("div", {});
  const root = html("div", { id: "job" }, body, source);
  handleCancels(root, refresh);
  let rates = [];
  let editable = false;

  async function load() {
    // In this order, a finished job never comes with the levels of a running one.
    const job = await get(`jobs/${id}`, { judged: true });
    const [progress, variant, original, ...weakened] = await Promise.all([
      get(`jobs/${id}/progress`), source.firstChild ? null : get(`jobs/${id}/variant`),
      job.weakens && get(`jobs/${job.weakens}`),
      ...(job.weakenings ?? []).filter((item) => item.job).map((item) => get(`jobs/${item.job}`))]);
    return { job, progress, variant, original, weakened };
  }

  function show({ job, progress, variant, original, weakened }, cluster) {
    if (progress.state === "running") {
      rates = rates.filter(([seconds]) => seconds < progress.seconds);
      if (rates.length >= MOST_RATES) rates = rates.filter((_, index) => index % 2 === 0);
      rates.push([progress.seconds, progress.states_per_second]);
    }
    const finished = job.state === "finished";
    const waiting = html("p", { class: "reason" }, `It waits for ${job.waiting ?? "the scheduler"}.`);
    if (variant) editable = hasText(variant);
    patch(body, heading(job, cluster, weakened, editable),
      html("div", { id: "findings" }, findings(job, weakened, cluster)),
      job.state === "queued" || (job.waiting && !finished) ? waiting : [],
      job.purpose ? html("p", { id: "purpose" }, `${job.purpose} ${job.outlook ?? ""}`) : [],
      job.state === "queued" ? [] : section("Search", figures(job, progress), charts(progress, rates)),
      job.worker_seconds ? section("Where its time went", jobTime(job.worker_seconds)) : [],
      section("Details", facts([["Method", methodText(job)], ...grounds(job), ...record(job, original)])));
    if (variant) patch(source, section("Source", sourceFiles(variant)));
    // A `safe` is void once one of its workers is revoked.
    return finished && job.verdict !== "safe" && !original;
  }

  return { root, title: `Job ${id}`, load, show };
}
