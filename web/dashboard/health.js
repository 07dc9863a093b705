// The header's word on the cluster, and the banner that says what is wrong with it.
import { byId, html } from "../trace/dom.js";
import { patch } from "./patch.js";
import { linkTo } from "./route.js";
import { commas, counted, moment, sentence } from "./words.js";

// The same view on that coordinator. The token is not passed on: this browser may reach something else
// at the address that the cluster knows it by.
export function coordinatorLink({ host, api_port: port }) {
  const address = `${host.includes(":") ? `[${host}]` : host}:${port}`;
  return html("a", { href: `${location.protocol}//${address}/${location.hash}` }, address);
}

// How many workers are in each state that somebody should look into, as "2 away".
function unwellWorkers({ worker_states: states }) {
  return ["away", "sick", "suspect", "other build"].filter((state) => states?.[state] > 0)
    .map((state) => `${commas(states[state])} ${state}`);
}

// A coordinator gives the sentences of its own troubles, and of the others only whether they have any.
function troubleLines({ troubles, coordinators, coordinator: own }) {
  return [
    ...troubles.map((text) => html("p", {}, html("b", {}, `Coordinator ${own}: `), text)),
    ...coordinators.filter(({ index, troubled }) => troubled && index !== own).map((other) =>
      html("p", {}, html("b", {}, `Coordinator ${other.index} is in trouble.`), " See ",
        coordinatorLink(other), "."))];
}

const START_AGAIN = "again, or mend the network between them.";

function coordinatorAdvice({ coordinators }) {
  return coordinators.filter(({ state }) => state !== "ready").map(({ index, host, state }) =>
    html("p", {}, html("b", {}, `Coordinator ${index} on ${host} is ${state}.`),
      state === "unreachable" ? ` An administrator should start it ${START_AGAIN}`
        : " If that lasts, its log says what it waits for."));
}

// `cluster` is the last answer to /cluster, and `answers` whether it is fresh.
export function showHealth(cluster, answers) {
  const ready = cluster.coordinators.filter(({ state }) => state === "ready").length;
  const workers = cluster.workers === null ? "no scheduler" : counted(cluster.workers, "worker");
  const unwell = [...unwellWorkers(cluster), ...troubleLines(cluster).length > 0 ? ["in trouble"] : []];
  const serves = cluster.ready || cluster.leader !== null;
  const text = !serves ? "no majority"
    : [`${ready} of ${cluster.coordinators.length} coordinators`, workers, ...unwell].join(", ");
  const well = ready === cluster.coordinators.length && cluster.workers > 0 && unwell.length === 0;
  const bad = !answers || !serves || cluster.workers === 0;
  byId("health").className = bad ? "bad" : well ? "good" : "weak";
  patch(byId("health"), answers ? text : "no answer");
  const role = cluster.admin && cluster.user !== "admin" ? " (admin)" : "";
  patch(byId("who"), cluster.user + (cluster.read_only ? " (read-only)" : role));
}

// Where to turn. A coordinator that could not be reached is named, but not offered.
function wayOut(cluster) {
  const others = (cluster?.coordinators ?? []).filter(({ index }) => index !== cluster.coordinator);
  const gone = others.filter(({ state }) => state === "unreachable");
  const links = others.filter((other) => !gone.includes(other))
    .flatMap((other, place) => [place > 0 ? " or " : " You can also try ", coordinatorLink(other)]);
  const names = gone.map(({ index, host }) => `${index} on ${host}`).join(" or ");
  return [
    gone.length > 0 && !cluster.ready
      ? ` An administrator should start coordinator ${names} ${START_AGAIN}` : "",
    ...links, links.length > 0 ? "." : ""];
}

// `problem` is null when the page is up to date. `shownAt` is when the view last loaded, or null if it never
// has.
export function showTrouble(problem, cluster, shownAt) {
  const stale = problem && html("p", {}, html("b", {}, sentence(problem)),
    shownAt ? ` This is the page as it stood at ${moment(shownAt)}.` : "", " It will catch up by itself.",
    wayOut(cluster));
  const noWorkers = !problem && cluster?.workers === 0 && html("p", {},
    html("b", {}, "No worker is in service, so no new job can start."), " Jobs are kept. ",
    html("a", { href: linkTo("workers") }, "See what to do"), ".");
  const lines = [stale, noWorkers, cluster && troubleLines(cluster),
                 cluster && !problem && coordinatorAdvice(cluster)];
  patch(byId("trouble"), ...lines.filter(Boolean));
}
