// Shows the view that the address names, and keeps it up to date.
//
// A view is made by a function of `{ id, refresh }`, and has:
//   root                 its element
//   title                for the browser's tab
//   load(query)          fetches what it shows, and changes nothing; may throw ApiError
//   show(data, cluster)  shows that; returns true if it can never change again
import { byId, html } from "../trace/dom.js";
import { ApiError, forgetToken, get, savedToken, useBookmarkOf } from "./api.js";
import { showHealth, showTrouble } from "./health.js";
import { jobView } from "./job.js";
import { nightView } from "./night.js";
import { currentRoute, go } from "./route.js";
import { signInForm } from "./signin.js";
import { submitView, useDraftsOf } from "./submit.js";
import { traceView } from "./trace.js";
import { sentence } from "./words.js";
import { workersView } from "./workers.js";

// The pause between refreshes grows with the time that one takes, so that many open pages ease off a busy
// coordinator.
const [LEAST_PAUSE_MS, MOST_PAUSE_MS, PAUSE_FACTOR] = [2000, 10000, 30];
const VIEWS = [
  [/^$/, "night", nightView], [/^workers$/, "workers", workersView], [/^submit$/, "submit", submitView],
  [/^job\/(\d+)$/, "night", jobView], [/^job\/(\d+)\/trace$/, "night", traceView],
];

const main = document.querySelector("main");
let shown = null;    // The view on show, with its path, when it last loaded, and whether it has settled.
let cluster = null;  // The last answer to /cluster.
let round = 0;       // Only the newest round of requests may change the page.
let timer = 0;

function showMessage(text) {
  shown = { path: null, settled: true };
  main.replaceChildren(html("h1", {}, sentence(text)), html("p", {}, html("a", { href: "#/" }, "All jobs")));
}

function signOut(reason) {
  forgetToken();
  ++round;
  shown = cluster = null;
  useDraftsOf(null);
  showTrouble(null);
  byId("confirm").close();
  document.body.classList.remove("signed-in");
  document.title = "Sign in - ringcheck";
  main.replaceChildren(signInForm(reason, navigate));
  byId("token").focus();
}

function problemOf(status, data) {
  if (status.reason) return status.reason.message;
  if (!cluster.ready) return cluster.problem;
  return data.reason?.passing ? data.reason.message : null;
}

async function refresh() {
  clearTimeout(timer);
  if (!shown) return;
  const mine = ++round;
  const started = performance.now();
  const [status, data] = await Promise.allSettled([
    get("cluster"), shown.settled ? null : shown.view.load(currentRoute().query)]);
  if (mine !== round) return;
  const pause = Math.min(PAUSE_FACTOR * (performance.now() - started), MOST_PAUSE_MS);
  timer = setTimeout(() => document.hidden || refresh(), Math.max(pause, LEAST_PAUSE_MS));
  for (const error of [status.reason, data.reason]) {
    if (error && !(error instanceof ApiError)) throw error;
    if (error?.code === "unauthorized") return signOut(error.message);
  }
  cluster = status.value ?? cluster;
  if (cluster?.user) useDraftsOf(cluster.user);
  if (cluster) useBookmarkOf(cluster);
  if (cluster) showHealth(cluster, !status.reason);
  if (data.reason && !data.reason.passing) {
    showMessage(data.reason.message);
  } else if (data.value && cluster) {
    shown.settled = shown.view.show(data.value, cluster) === true;
    shown.at = Date.now() / 1000;
  }
  main.setAttribute("aria-busy", Boolean(data.reason?.passing));
  showTrouble(problemOf(status, data), cluster, data.reason && shown.at);
}

function open(path) {
  const [pattern, page, makeView] = VIEWS.find(([pattern]) => pattern.test(path)) ?? [];
  if (!pattern) return showMessage("there is no such page");
  const view = makeView({ id: path.match(pattern)[1], refresh });
  shown = { path, view };
  document.title = `${view.title} - ringcheck`;
  for (const link of document.querySelectorAll("nav a")) link.ariaCurrent = link.dataset.page === page;
  main.replaceChildren(view.root);
  main.focus({ preventScroll: true });
  return scrollTo(0, 0);
}

function navigate() {
  if (!savedToken()) return signOut("");
  document.body.classList.add("signed-in");
  const { path } = currentRoute();
  if (path !== shown?.path) open(path);
  shown.settled = !shown.view;
  main.setAttribute("aria-busy", true);
  return refresh();
}

byId("sign-out").addEventListener("click", () => {
  forgetToken();
  location.reload();
});
byId("go").addEventListener("submit", (event) => {
  event.preventDefault();
  go(`job/${event.target.elements.job.value}`);
  event.target.reset();
});
addEventListener("hashchange", navigate);
document.addEventListener("visibilitychange", () => document.hidden || refresh());
navigate();
