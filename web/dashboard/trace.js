// A job's trace: the page that `ringcheck trace --html` writes, in a sandboxed frame.
import { html } from "../trace/dom.js";
import { getText } from "./api.js";
import { faint } from "./parts.js";
import { linkTo } from "./route.js";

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

export function traceView({ id }) {
  const root = html("div", { id: "trace" });

  function show([page, trace]) {
    const frame = html("iframe", { src: "trace.frame.html", sandbox: "allow-scripts",
                                   title: `The trace of job ${id}` });
    // A sandboxed frame has no origin that could be named.
    frame.addEventListener("load", () => {
      frame.contentWindow.postMessage(page, "*");
      frame.focus();
    }, { once: true });
    root.replaceChildren(
      html("div", { class: "heading" }, html("a", { href: linkTo(`job/${id}`) }, `\u2190 Job ${id}`),
        html("p", { class: "actions" },
          faint("To try a fix: ", html("code", {}, `ringcheck replay job-${id}.trace --on FIXED.ring`)),
          download("Save the trace", `job-${id}.trace`, trace),
          download("Save the page", `job-${id}.html`, page))),
      frame);
    return true;
  }

  const load = () => Promise.all([getText(`jobs/${id}/trace.html`), getText(`jobs/${id}/trace`)]);
  return { root, title: `Trace of job ${id}`, load, show };
}
