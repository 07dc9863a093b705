// The first page: a night's counts, and its jobs, a page at a time.
import { html } from "../trace/dom.js";
import { get } from "./api.js";
import { handleCancels } from "./cancel.js";
import { filterForm, listParameters, showFilters, summaryParameters } from "./filters.js";
import { glance, userTable } from "./glance.js";
import { jobTable } from "./job_table.js";
import { news } from "./news.js";
import { pager } from "./parts.js";
import { patch } from "./patch.js";
import { linkTo } from "./route.js";
import { nightTime } from "./time.js";
import { commas, counted } from "./words.js";

const JOBS_A_PAGE = 50;

async function load(query) {
  const scope = summaryParameters(query);
  const [summary, everyone, list, fleet, report] = await Promise.all([
    get("summary", { ...scope, weakened: "false" }),
    query.user || query.file ? get("summary", { night: scope.night, weakened: "false" }) : null,
    get("jobs", { ...listParameters(query), limit: JOBS_A_PAGE }),
    get("workers").catch(() => null),  // Jobs are worth showing while a scheduler is elected.
    scope.night && !query.show && !query.before ? get("report", scope) : null,
  ]);
  return { query, summary, everyone: everyone ?? summary, list, fleet, report };
}

function heading({ night, user }, nights) {
  const date = night || nights[0]?.night;
  return (night === "all" ? "All nights" : date ? `Night of ${date}` : "Jobs") + (user ? `: ${user}` : "");
}

function emptyList(nights) {
  if (nights.length > 0) return ["No job passes these filters. ", html("a", { href: "#/" }, "Clear them")];
  return ["There are no jobs yet. ", html("a", { href: linkTo("submit") }, "Submit one"), ", or run ",
          html("code", {}, "ringcheck submit"), "."];
}

export function nightView({ refresh }) {
  const [title, counts, users, time, jobs] =
    ["h1", "div", "details", "details", "div"].map((tag) => html(tag, {}));
  const opening = html("div", { id: "news" });
  const filters = filterForm();
  const root = html("div", { id: "night" }, html("div", { class: "heading" }, title, filters), opening,
    counts, users, time, jobs);
  time.id = "time";
  jobs.id = "jobs";
  handleCancels(root, refresh);
  const newerPages = new Map();  // The API pages only towards older jobs, so this keeps the way back.

  function jobPager({ query, list }) {
    const page = (before) => linkTo("", { ...query, before });
    if (list.next) newerPages.set(page(list.next), page(query.before));
    return pager(`${commas(list.jobs.length)} of ${counted(list.total, "job")}, newest first`,
      ["Newest", query.before && page("")], ["Newer", query.before && newerPages.get(page(query.before))],
      ["Older", list.next && page(list.next)]);
  }

  function show(data, cluster) {
    const { query, summary, everyone, list, fleet, report } = data;
    patch(title, heading(query, everyone.nights));
    showFilters(filters, query, everyone.nights, Object.keys(everyone.users));
    patch(opening, news(report));
    patch(counts, glance(summary, fleet, query, cluster.time));
    const userCount = Object.keys(summary.users).length;
    users.hidden = userCount < 2;
    patch(users, html("summary", {}, `By user (${commas(userCount)})`), userTable(summary, query));
    time.hidden = !report?.time;
    patch(time, report?.time ? nightTime(report.time) : []);
    const footer = list.total > JOBS_A_PAGE ? jobPager(data) : null;
    patch(jobs, list.jobs.length > 0 ? [jobPager(data), jobTable(list.jobs, cluster), footer]
      : html("p", { class: "empty" }, emptyList(everyone.nights)));
  }

  return { root, title: "Jobs", load, show };
}
