// The fleet's health: workers, recoveries and coordinators.
import { html, prose } from "../trace/dom.js";
import { get } from "./api.js";
import { confirmAndPost } from "./confirm.js";
import { coordinatorLink } from "./health.js";
import { badge, countLink, faint, field, jobLink, pager, section, table } from "./parts.js";
import { patch } from "./patch.js";
import { currentRoute, go, linkTo } from "./route.js";
import { bytes, commas, counted, duration } from "./words.js";
import { byName, byUrgency, classOf, STATES, workerMap, workerTable } from "./worker_list.js";

const WORKERS_A_PAGE = 20;

const ADVICE = {
  "away": "Start `ringcheck worker` on its machine again, or run `ringcheck up` again for a local " +
    "cluster. It then rejoins by itself. Its jobs go on wherever there is room. Retire only a worker that " +
    "will not come back.",
  "sick": "Its machine fails work that others can do. Mend what the table says; it returns by itself.",
  "suspect": "It has just gone silent. If that lasts, it will count as away.",
  "other build": "Install the coordinators' build there, and start it again.",
  "revoked": "It gets no work. Its log says how to let it in again, once its machine can be trusted.",
};
const CONSEQUENCES = {
  Drain: "It hands its partitions to other workers, and takes no more until it is resumed.",
  Retire: "Jobs stop waiting for it, and it takes no work even if it comes back, until it is resumed. " +
    "To get it back, start it again instead.",
  Resume: "It takes work again.",
};

function advice(workers) {
  const count = (...states) => workers.filter((worker) => states.includes(worker.state)).length;
  const lines = Object.entries(ADVICE).filter(([state]) => count(state) > 0)
    .map(([state, text]) => [html("b", {}, `${commas(count(state))} ${state}. `), ...prose(text)]);
  if (workers.length === 0) lines.push(prose("None has joined. Start `ringcheck worker` on each machine."));
  if (count("idle", "busy") === 0 && count("drained") > 0) lines.push(["A drained worker can be resumed."]);
  return html("div", { id: "advice", class: lines.length > 0 ? "reason" : "" },
    lines.map((line) => html("p", {}, line)));
}

function stateCounts(workers, query) {
  return html("div", { class: "figures" }, [...STATES].reverse().map((state) => {
    const count = workers.filter((worker) => worker.state === state).length;
    const chosen = query.state === state;
    const href = linkTo("workers", { state: chosen ? "" : state });
    return countLink(count > 0 ? classOf(state) : "none", state, commas(count), href, chosen);
  }));
}

// A whole name finds only that worker, though it may be part of other names.
function matching(workers, { state, find = "" }) {
  const job = find.match(/^job (\d+)$/)?.[1];
  const named = workers.filter((worker) => worker.name === find);
  const found = named.length > 0 ? named : workers.filter((worker) =>
    job ? worker.jobs.includes(job) : worker.name.includes(find) || worker.address.includes(find));
  return found.filter((worker) => !state || worker.state === state).sort(byUrgency);
}

function workerPage(found, query, admin) {
  if (found.length === 0) return html("p", { class: "empty" }, "No workers to show.");
  const last = Math.ceil(found.length / WORKERS_A_PAGE);
  const page = Math.min(Math.max(parseInt(query.page) || 1, 1), last);
  const first = (page - 1) * WORKERS_A_PAGE;
  const shown = found.slice(first, first + WORKERS_A_PAGE);
  const link = (number) => number >= 1 && number <= last && linkTo("workers", { ...query, page: number });
  const range = `${commas(first + 1)} to ${commas(first + shown.length)}`;
  return [pager(`${range} of ${counted(found.length, "worker")}, the unwell first`,
    ["Previous", link(page - 1)], ["Next", link(page + 1)]), workerTable(shown, admin)];
}

function recoveries({ recoveries: latest, recoveries_total: total }) {
  const rows = table([
    ["When", "user", ({ age_s: age }) => `${duration(age)} ago`], ["Job", "id", ({ job }) => jobLink(job)],
    ["Lost worker", "", ({ worker }) => worker], ["Cause", "", ({ cause }) => cause],
  ], latest);
  return section("Recoveries",
    html("p", {}, faint(`${commas(total)} since the present scheduler was elected.`)),
    latest.length > 0 ? html("div", { id: "recoveries" }, rows) : null);
}

function coordinators(cluster) {
  const roles = ({ index }) => [index === cluster.leader && "schedules",
                                index === cluster.coordinator && "serves this page"].filter(Boolean);
  const store = cluster.store_bytes === null ? ""
    : `The job store holds ${bytes(cluster.store_bytes)} of ${bytes(cluster.store_quota_bytes)}. `;
  return section("Coordinators",
    html("p", {}, faint(`${store}Build ${cluster.build}.`)),
    table([
      ["Index", "id", ({ index }) => index], ["Address", "", coordinatorLink],
      ["State", "user", ({ state }) => badge(state === "ready" ? "safe" : "incomplete", state)],
      ["Role", "", (coordinator) => roles(coordinator).join(", ")],
    ], cluster.coordinators));
}

// With the serial, a request that is held up on its way overturns no later order.
async function drain({ worker, verb }, serial) {
  await confirmAndPost({ question: `${verb} ${worker}?`, consequence: CONSEQUENCES[verb], verb }, "drain",
    { workers: [worker], draining: verb !== "Resume" }, { "As-Of": serial });
}

// Without a scheduler there is no list of workers, but the coordinators are then what matters most.
async function load(query) {
  try {
    return { query, fleet: await get("workers") };
  } catch (error) {
    if (error.code !== "unavailable") throw error;
    return { query, why: error.message };
  }
}

export function workersView({ refresh }) {
  const find = html("input", { name: "find", type: "search", placeholder: "name, address or \"job 7\"" });
  const form = html("form", { class: "filters", role: "search" }, field("Find", find));
  const [top, list, bottom] = [{}, { id: "list" }, { class: "columns" }].map((set) => html("div", set));
  const root = html("div", { id: "workers" },
    html("div", { class: "heading" }, html("h1", {}, "Workers"), form), top, list, bottom);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    go("workers", { state: currentRoute().query.state, find: find.value.trim() });
  });
  let serial = "";
  root.addEventListener("click", ({ target }) => {
    if (target.dataset.worker) drain(target.dataset, serial).then(refresh);
  });

  function show({ query, fleet, why }, cluster) {
    if (document.activeElement !== find) find.value = query.find ?? "";
    patch(bottom, fleet && recoveries(fleet), coordinators(cluster));
    if (!fleet) {
      patch(top, html("p", { class: "empty" }, `Only the scheduler knows the workers, and ${why}.`));
      patch(list);
      return;
    }
    serial = fleet.serial ?? "";
    const found = matching(fleet.workers, query);
    patch(top, stateCounts(fleet.workers, query), advice(fleet.workers),
      workerMap(fleet.workers.sort(byName), new Set(found)));
    patch(list, workerPage(found, query, cluster.admin));
  }

  return { root, title: "Workers", load, show };
}
