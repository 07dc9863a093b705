// One line for each ladder of a night: the size that was asked for, those that were proved, and a plot.
import { html, prose, svg } from "../trace/dom.js";
import { faint, section, table } from "./parts.js";
import { linkTo } from "./route.js";
import { counted, sentence, statesOf } from "./words.js";

const logShare = (value, most) => Math.log1p(value) / Math.log1p(Math.max(most, 1));

// No line joins the dots, since nothing is known between them.
function plot({ asked, rungs }) {
  const most = Math.max(...rungs.map(({ states }) => states));
  const dot = ({ size, outcome, states, method }) => svg("circle",
    { class: outcome, cx: 5 + 230 * logShare(size, asked), cy: 65 - 47 * logShare(states, most), r: 3 },
    svg("title", {}, `${size}: ${outcome}, ` +
      statesOf({ method, states }, (count) => counted(count, "state"))));
  const box = { class: "ladder", viewBox: "0 0 240 80", role: "img", "aria-label": "States against size" };
  return svg("svg", box, svg("path", { d: "M1 14V68H239" }),
    svg("text", { x: 0, y: 10 }, `up to ${counted(most, "state")}, log scales`),
    svg("text", { x: 240, y: 79, "text-anchor": "end" }, `${asked}`),
    rungs.filter(({ outcome }) => outcome !== "not_searched").map(dot));
}

function provedCell({ rungs }) {
  const links = rungs.filter(({ outcome }) => outcome === "proved")
    .flatMap(({ size, job }) => [", ", html("a", { href: linkTo(`job/${job}`) }, `${size}`)]);
  return links.length > 0 ? links.slice(1) : faint("no size");
}

// Why it ended where it did, and what its proved sizes leave open.
function remarks({ problem, findings, weakenings }) {
  const lines = [...findings, ...weakenings].map((text) => html("div", { class: "note" }, prose(text)));
  const first = problem ? lines.shift() : null;
  const rest = html("details", {}, html("summary", {}, counted(lines.length, "note")), lines);
  return [first, lines.length > 0 ? rest : null];
}

// `rows` are those of the API's report that have a `ladder`, and `outcome` draws the verdict of one.
export function ladderTable(rows, outcome) {
  const verdictCell = (row) => [outcome(row), row.problem && html("div", { class: "note" },
    html("a", { href: linkTo(`job/${row.job}`) }, prose(sentence(row.problem)))), remarks(row)].flat();
  return rows.length === 0 ? null : section("Ladders, which say nothing of other sizes", table([
    ["User", "user", ({ user }) => user],
    ["Protocol", "", ({ variant }) => variant],
    ["Asked for", "long", ({ ladder }) => `${ladder.parameter}=${ladder.asked}`],
    ["Proved", "sizes", ({ ladder }) => provedCell(ladder)],
    ["Verdict", "outcome", verdictCell],
    ["States against size", "outcome", ({ ladder }) => plot(ladder)],
  ], rows, ({ ladder }) => ladder.rungs[0].job));
}
