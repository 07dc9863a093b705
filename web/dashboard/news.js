// What a night opens with: the variants that are not as expected, and those that have changed.
import { html, prose } from "../trace/dom.js";
import { ladderTable } from "./ladders.js";
import { badge, faint, jobLink, table } from "./parts.js";
import { linkTo } from "./route.js";
import { commas, counted, sentence } from "./words.js";

const ROWS_AT_FIRST = 8;
const MOST_ROWS = 300;
const STANDINGS = ["unexpected", "not_submitted", "undecided", "as_expected"];  // Most pressing first.

function tally({ counts, night_before: before, rows, unread, unread_before: unreadBefore }) {
  const parts = [...STANDINGS, "unfinished"].filter((name) => counts[name] > 0)
    .map((name) => `${commas(counts[name])} ${name.replace("_", " ")}`);
  const changed = rows.filter((row) => row.changed).length;
  const howMany = changed === 0 ? "No verdict" : counted(changed, "verdict");
  const since = !before ? "There is no earlier night to compare with."
    : changed === 0 && unread + unreadBefore > 0
      ? `The comparison with the night of ${before} is partial, and finds no change.`
      : `${howMany} changed since the night of ${before}.`;
  return [html("b", {}, sentence(parts.join(", "))), ` ${since}`,
          unread > 0 ? ` This leaves out the night's oldest ${counted(unread, "job")}.` : "",
          unreadBefore > 0
            ? ` The comparison leaves out the oldest ${counted(unreadBefore, "job")} of that night.` : ""];
}

function outcome(row) {
  const calm = row.standing === "as_expected" && row.outcome !== "safe" ? " expected" : "";
  const kind = row.standing === "not_submitted" ? "incomplete" : row.outcome.split(" ")[0];
  const change = row.outcome === row.outcome_before ? "changed at some size since"
    : `was ${row.outcome_before}, in`;
  const was = html("div", {}, `${change} job `, jobLink(row.job_before));
  return [badge(kind + calm, row.outcome), row.changed ? was : null];
}

function detail({ problem, findings, no_longer_reached: lost }) {
  const story = problem ? findings.join(" ") : "";
  return [html("div", {}, problem ? prose(sentence(problem)) : "As expected."),
          story ? html("div", { class: "clipped faint", title: story }, prose(story)) : null,
          lost.length === 0 ? null
            : html("div", { class: "weak" }, "No longer reached:", lost.map((one) => html("div", {}, one)))];
}

const newsTable = (rows) => table([
  ["Job", "id", ({ job }) => job && jobLink(job)],
  ["User", "user", ({ user }) => user],
  ["Variant", "", ({ job, variant }) =>
    job ? html("a", { href: linkTo(`job/${job}`), tabindex: -1 }, variant) : variant],
  ["Verdict", "outcome", outcome],
  ["Why it is here", "", detail],
], rows, (row) => row.job ?? row.variant);

// `report` is the API's.
export function news(report) {
  if (!report || Object.values(report.counts).every((count) => count === 0)) return [];
  const rank = (row) => 2 * STANDINGS.indexOf(row.standing) + (row.changed ? 0 : 1);
  const all = report.rows.toSorted((a, b) => rank(a) - rank(b) || b.job - a.job);
  const rows = all.filter((row) => !row.ladder || row.no_longer_reached.length > 0);
  const rest = rows.slice(ROWS_AT_FIRST);
  const passes = rows.length + report.unread + report.counts.unfinished === 0 &&
    all.every((row) => row.standing === "as_expected");
  const tone = passes ? "safe" : all[0]?.standing === "unexpected" ? "violation" : "incomplete";
  return [
    html("p", { class: `tally ${tone}` }, tally(report)),
    rows.length > 0 ? newsTable(rows.slice(0, ROWS_AT_FIRST)) : null,
    rest.length === 0 ? null : html("details", {}, html("summary", {}, `${commas(rest.length)} more`),
      newsTable(rest.slice(0, MOST_ROWS)),
      rest.length > MOST_ROWS ? html("p", {}, faint(prose("`ringcheck report` lists the rest."))) : null),
    ladderTable(all.filter((row) => row.ladder), outcome),
  ];
}
