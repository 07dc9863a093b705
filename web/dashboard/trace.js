// A job's trace: the page that `ringcheck trace --html` writes, in a sandboxed frame.
import { html } from "../trace/dom.js";
import { ApiError, get, getText } from "./api.js";
import { faint } from "./parts.js";
import { patch } from "./patch.js";
import { otherText, whyNotShortest } from "./result.js";
import { currentRoute, linkTo } from "./route.js";
import { sentence } from "./words.js";

function download(label, name, text) {
  const button = html("button", {}, label);
  button.addEventListener("click", () => {
    // As plain bytes, so that the browser never opens it with this origin's rights.
    const href = URL.createObjectURL(new Blob([text], { type: "application/octet-stream" }));
    html("a", { href, download: name }).click();
    URL.revokeObjectURL(href);
  });
  return button;
}

function traceFrame(id, page, event) {
  const frame = html("iframe", { src: `trace.frame.html#event=${event}`, sandbox: "allow-scripts",
                                 title: `The trace of job ${id}` });
  // A sandboxed frame has no origin that could be named.
  frame.addEventListener("load", () => {
    frame.contentWindow.postMessage(page, "*");
    frame.focus();
  }, { once: true });
  return frame;
}

// The page in the frame tells which event is selected, and the address keeps it. That of an early trace
// also names the trace, which may be replaced.
addEventListener("message", ({ source, data }) => {
  const frame = document.querySelector("#trace iframe");
  if (source !== frame?.contentWindow || !Number.isInteger(data?.event)) return;
  const { path } = currentRoute();
  if (!path.endsWith("/trace") || String(data.event) === frame.dataset.event) return;
  frame.dataset.event = data.event;
  history.replaceState(null, "", linkTo(path, { event: String(data.event), of: frame.dataset.of }));
});

const versionOf = ({ violation }) => JSON.stringify([violation.depth, violation.minimal, violation.summary]);

function hashOf(text) {
  let hash = 0x811c9dc5;  // FNV-1a.
  for (let at = 0; at < text.length; ++at) hash = Math.imul(hash ^ text.charCodeAt(at), 0x01000193);
  return (hash >>> 0).toString(16);
}

// Fills in `copy`, as far as it can. A page can take long to make and to send, so it is not asked for again
// unless the coordinator invites that.
async function fetchCopy(id, copy) {
  try {
    copy.trace = await getText(`jobs/${id}/trace`);
    copy.hash = hashOf(copy.trace);
    copy.page = await getText(`jobs/${id}/trace.html`);
  } catch (error) {
    copy.error = error;
  }
  copy.fetched = true;
}

export function traceView({ id, refresh }) {
  const [actions, notice] = [html("p", { class: "actions" }), html("p", { class: "reason", hidden: "" })];
  const root = html("div", { id: "trace" },
    html("div", { class: "heading" }, html("a", { href: linkTo(`job/${id}`) }, `\u2190 Job ${id}`), actions),
    notice);
  let copy = null;  // The trace on show. One that replaces it waits until the user asks for it.
  let frame = null;
  notice.addEventListener("click", ({ target }) => {
    if (target.tagName !== "BUTTON") return;
    if (frame) history.replaceState(null, "", linkTo(`job/${id}/trace`));
    copy = null;
    refresh();
  });

  async function load() {
    const job = await get(`jobs/${id}`);
    if (!job.has_trace && job.state === "finished") throw new ApiError({ message: `job ${id} has no trace` });
    return job;
  }

  function begin(job) {
    frame?.remove();
    frame = null;
    actions.replaceChildren();
    copy = { version: versionOf(job), early: job.state !== "finished" };
    fetchCopy(id, copy).then(() => root.isConnected && refresh());
  }

  function offerFiles() {
    if (!copy.trace || actions.firstChild) return;
    actions.append(
      faint("To try a fix: ", html("code", {}, `ringcheck replay job-${id}.trace --on FIXED.ring`)),
      download("Save the trace", `job-${id}.trace`, copy.trace),
      copy.page ? download("Save the page", `job-${id}.html`, copy.page) : "");
  }

  // The address is read only now, since the user may have stepped on during a request. Returns whether it
  // is about this trace.
  function showFrame() {
    const { event: given, of } = currentRoute().query;
    const fits = !of || of === copy.hash;
    const event = fits && /^\d+$/.test(given) ? given : "1";
    if (frame?.dataset.event !== event) {
      frame?.remove();
      frame = root.appendChild(traceFrame(id, copy.page, event));
      Object.assign(frame.dataset, { event, of: copy.early ? copy.hash : "" });
    }
    return fits;
  }

  function words(job) {
    if (!job.has_trace) return `Job ${id} is ${job.state}, and has no trace yet. One will show here.`;
    if (!copy.fetched) return "Loading the trace\u2026";
    offerFiles();
    if (copy.error) {
      return [`The trace cannot be drawn. ${sentence(copy.error.message)} `, html("button", {}, "Try again")];
    }
    const replaced = "The link is to an event of an early trace, which this one has replaced. ";
    const link = showFrame() ? null : replaced;
    if (versionOf(job) === copy.version) {
      return [link, whyNotShortest(job), ...job.other_text ? [" ", ...otherText(job)] : []];
    }
    const { depth } = job.violation;
    return [`The job now has another trace, of depth ${depth}. `, html("button", {}, "Show it")];
  }

  function show(job) {
    const invited = ["busy", "unavailable"].includes(copy?.error?.code);
    if (job.has_trace && (!copy || (!frame && copy.fetched && versionOf(job) !== copy.version))) begin(job);
    patch(notice, words(job));
    notice.hidden = !notice.firstChild;
    if (invited) copy = null;
    return job.state === "finished" && Boolean(frame) && versionOf(job) === copy.version;
  }

  return { root, title: `Trace of job ${id}`, load, show };
}
