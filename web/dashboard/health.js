// The header's word on the cluster, and the banner that says when the page is not up to date.
import { byId, html } from "../trace/dom.js";
import { patch } from "./patch.js";
import { counted, moment, sentence } from "./words.js";

// The same view on that coordinator. The token is not passed on: this browser may reach something else
// at the address that the cluster knows it by.
export function coordinatorLink({ host, api_port: port }) {
  const address = `${host.includes(":") ? `[${host}]` : host}:${port}`;
  return html("a", { href: `${location.protocol}//${address}/${location.hash}` }, address);
}

// `cluster` is the last answer to /cluster, and `answers` whether it is fresh.
export function showHealth(cluster, answers) {
  const ready = cluster.coordinators.filter(({ state }) => state === "ready").length;
  const workers = cluster.workers === null ? "no scheduler" : counted(cluster.workers, "worker");
  const text = cluster.ready ? `${ready} of ${cluster.coordinators.length} coordinators, ${workers}`
    : "no majority";
  const well = ready === cluster.coordinators.length && cluster.workers > 0;
  byId("health").className = !answers || !cluster.ready ? "bad" : well ? "good" : "weak";
  patch(byId("health"), answers ? text : "no answer");
  const role = cluster.admin && cluster.user !== "admin" ? " (admin)" : "";
  patch(byId("who"), cluster.user + (cluster.read_only ? " (read-only)" : role));
}

// `problem` is null when all is well. `shownAt` is when the view last loaded, or null if it never has.
export function showTrouble(problem, cluster, shownAt) {
  if (!problem) return patch(byId("trouble"));
  const others = (cluster?.coordinators ?? []).filter(({ index }) => index !== cluster.coordinator);
  const links = others.flatMap((other, place) => [place > 0 ? " or " : " You can also try ",
                                                  coordinatorLink(other)]);
  return patch(byId("trouble"), html("b", {}, sentence(problem)),
    shownAt ? ` This is the page as it stood at ${moment(shownAt)}.` : "",
    " It will catch up by itself.", links, links.length > 0 ? "." : "");
}
