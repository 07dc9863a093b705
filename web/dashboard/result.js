// A job's result: what happened, what a `safe` did and did not cover, and what it rests on.
import { html, prose } from "../trace/dom.js";
import { facts, jobLink, section, verdictBadge } from "./parts.js";
import { linkTo } from "./route.js";
import { assignments, commas, counted, sentence, weakeningLabel } from "./words.js";

const olderFabric = (version) =>
  `This was found on version ${version} of the fabric, the rules of 0.${version}.0. ` +
  "A new search may end differently.";

export const otherText = ({ reused_from: id }) => [
  "The line numbers and the trace are those of job ", jobLink(id),
  ", whose text has other comments or spacing."];

const list = (kind, items) => html("ul", { class: kind }, items.map((item) => html("li", {}, prose(item))));

function covered({ coverage, done_reached: done, progress_reached: progress, bounds, length,
                   cycle_states: cycles }) {
  const unreached = coverage.unreached_statements.length;
  const reused = coverage.remote_targets.filter((target) => target.is_array && target.rewritten);
  // A proof for any length takes a wrap for granted where it turns the slots.
  const wrapped = (coverage.mods ?? []).filter((mod) => !length && mod.wrapped);
  const known = (key) => !coverage.unknown?.includes(key);
  return [
    done && "Runs that finish.",
    progress && "Runs that make progress.",
    cycles > 0 && "Every fair cycle.",
    unreached === 0 ? "Every statement."
      : `${commas(coverage.statements - unreached)} of ${counted(coverage.statements, "statement")}.`,
    coverage.fault_fired && coverage.unfired_faults.length === 0 && "Every kind of fault allowed.",
    ...reused.map((target) => `Reuse of \`${target.name}\`.`),
    ...wrapped.map((mod) => `A wrap of \`${mod.name}\`.`),
    !coverage.mods && coverage.mod_wrapped && "A `mod` value wrapping.",
    ...coverage.covers.filter((cover) => cover.reached).map((cover) => `The cover "${cover.name}".`),
    bounds.waited.length === 0 && known("waited") && "No bound made a step of this search wait.",
  ].filter(Boolean);
}

function unreachedLines({ unreached_statements: statements }) {
  const lines = statements.filter(({ source }) => source)
    .map(({ file, line, source }) => `${file}:${line}  ${source}`);
  return lines.length === 0 ? null : html("pre", {}, [...new Set(lines)].join("\n"));
}

function safeFindings(job) {
  const caveats = job.caveats.length > 0 ? [list("caveats", job.caveats), unreachedLines(job.coverage)]
    : html("p", {}, "No caveats. It is safe within the settings and assumptions below.");
  return html("div", { class: "columns" }, section("Not covered", caveats),
    section("Covered", list("covered", covered(job))));
}

// Null if the job's trace is a shortest one.
export function whyNotShortest({ violation, state, reason }) {
  if (violation?.minimal !== false) return null;
  if (violation.doubt === "first_cycle") {
    return "This may not be the shortest violation: it is the first fair cycle that the search met.";
  }
  if (violation.doubt === "left_out_runs") {
    return "This may not be the shortest violation: some runs with strays or late loads were not followed.";
  }
  if (violation.doubt === "default_bound") {
    return "This may not be the shortest violation: a default bound made a step wait, " +
      "and more room may allow a shorter one.";
  }
  if (state !== "finished") {
    return "Random runs met this violation. The search goes on, and may replace it with a shorter one, " +
      "which may be of another kind.";
  }
  const why = violation.doubt === "not_searched_for" ? "no search has ruled out a shorter one"
    : "an earlier state may or may not be stuck";
  return sentence(`this may not be the shortest violation: ${reason ?? why}`);
}

function violationFindings(job) {
  const { violation } = job;
  const place = (violation.with ? `, with ${violation.with}` : "") +
    (violation.line ? `, at ${violation.file}:${violation.line}` : "");
  const href = linkTo(`job/${job.job}/trace`);
  return section(`What happened (depth ${violation.depth}${place})`,
    html("div", { class: "story" }, violation.summary.map((text) => html("p", {}, prose(text)))),
    violation.minimal === false ? list("caveats", [whyNotShortest(job)]) : null,
    job.has_trace ? html("p", {}, html("a", { class: "button primary", href }, "Step through the trace"))
      : null);
}

// `jobs` are those that the weakenings name.
function weakenedJobs({ weakenings, caveats, fabric_version: version }, jobs) {
  const outcome = (found) => {
    const more = (found.caveats ?? []).filter((caveat) => !caveats.includes(caveat));
    if (found.verdict && found.fabric_version !== version) {
      more.unshift(`That is on version ${found.fabric_version} of the fabric, not on version ${version}.`);
    }
    return [verdictBadge(found), " job ", jobLink(found.job), more.length > 0 ? list("caveats", more) : null];
  };
  const row = (item) => [weakeningLabel(item),
    item.job ? outcome(jobs.find(({ job }) => job === item.job)) : "Not searched."];
  return weakenings && section("On a weaker fabric, one change at a time",
    weakenings.length > 0 ? facts(weakenings.map(row)) : html("p", {}, "None applies."));
}

function stateSources({ states, sources }) {
  const row = ({ name, kind, factor, values }) =>
    [name, `× ${factor.toFixed(2)} (${kind}, ${counted(values, "value")})`];
  return sources.length > 0 && section("Where the states come from",
    html("p", {}, `Forgetting each in turn would divide a sample of ${counted(states, "state")} by:`),
    facts(sources.map(row)));
}

// What a job found about a parameter that is `any`.
function lengths({ verdict, length }) {
  if (!length || (verdict !== "safe" && length.searched === null)) return null;
  const { parameter, from, searched, skipped, bits = {} } = length;
  const fits = Object.entries(bits).map(([count, most]) => `${count} fits ${most} bits`).join(" and ");
  const lower = searched === from ? "" : skipped ? " Some lower values were not decided."
    : " It is safe with every lower value.";
  return html("p", { class: "reason" }, verdict === "safe"
    ? `It is safe for every ${parameter} from ${from} on${fits && `, as long as ${fits}`}.`
    : `This is with ${parameter}=${searched}.${lower}`);
}

export function findings(job, weakened, cluster) {
  const older = job.fabric_version < cluster.fabric_version
    ? list("caveats", [olderFabric(job.fabric_version)])
    : job.other_text ? html("p", { class: "reason" }, otherText(job)) : null;
  if (job.verdict === "safe") return [older, lengths(job), safeFindings(job), weakenedJobs(job, weakened)];
  const smaller = job.news ?? [job.smaller_sizes?.sentences ?? [], job.smaller_sizes?.advice ?? []].flat();
  return [
    older,
    lengths(job),
    job.verdict === "incomplete" && section("Nothing is proved",
      html("p", { class: "reason" }, prose(sentence(job.reason))), job.error && html("pre", {}, job.error)),
    job.violation && violationFindings(job),
    smaller.length > 0 && section("Smaller sizes and random runs",
      smaller.map((paragraph) => html("p", {}, prose(paragraph)))),
    job.profile && stateSources(job.profile),
  ].filter(Boolean);
}

// Null for a job that has searched nothing, or one from before results named their method.
export function methodText({ method, parts, verdict, states }) {
  if (!method || (verdict === "incomplete" && states === 0)) return null;
  const how = method.endsWith("forms") ? "by forms, each of which stands for states of many lengths"
    : method === "proof" ? "by a proof, which leaves out the states that only a shortest trace needs"
    : method === "parts" ? "alone"
    : "breadth-first, through every pulled step";
  return parts > 1 ? `As ${parts} independent parts, each searched ${how}.` : `Searched ${how}.`;
}

// Pairs for facts().
export function grounds({ bounds, assumptions, claims, states, collision_probability: chance, digest, build,
                          fabric_version: version, verdict }) {
  if (chance === undefined) return [];
  const settings = (object) => html("div", {}, html("code", {}, assignments(object)));
  const pairs = (bounds?.queue_pairs ?? []).map(({ name, ...rest }) => [name, settings(rest)]);
  return [
    ["Fabric", bounds && settings(bounds.fabric)],
    ["Queue pairs", pairs.length > 0 && facts(pairs)],
    ["Claimed", verdict === "safe" && claims?.length > 0 && prose(claims.join(" "))],
    ["Assumes", bounds && prose(sentence(assumptions.join("; ")))],
    ["Collision", states === 0 ? "It searched no states, so no two shared a fingerprint."
      : `The chance that two states shared a fingerprint is ${chance > 0 ? chance.toExponential(0) : 0}.`],
    ["Version", `Fabric ${version}, build ${build}.`],
    ["Digest", digest && html("code", {}, digest)],
  ];
}
