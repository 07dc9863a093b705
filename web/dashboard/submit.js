// The form that submits jobs. It outlives its view, so a draft survives a look at another page.
import { html } from "../trace/dom.js";
import { ApiError, get, post } from "./api.js";
import { Editor } from "./editor.js";
import { field } from "./parts.js";
import { patch } from "./patch.js";
import { go, linkTo } from "./route.js";
import { hasText, variantsOf } from "./variants.js";
import { assignments, counted, sentence } from "./words.js";

const input = (name, attributes) => html("input", { name, autocomplete: "off", ...attributes });
const count = (name, placeholder) => input(name, { type: "number", min: 1, step: 1, placeholder });

const editor = new Editor(edited);
const plan = html("div", { id: "plan", "aria-live": "polite" });
const outcome = html("div", { id: "outcome", role: "alert" });
const send = html("button", { class: "primary", id: "send" }, "Submit");
const userField = field("As user", input("user", {}));
const offer = html("p", { id: "offer", class: "reason", role: "alert", hidden: "" });
const form = html("form", { id: "submit" }, html("h1", {}, "Submit"), offer, html("div", { class: "columns" },
  editor.root,
  html("div", { class: "settings" },
    field("Parameters, as for -D. Commas sweep one.",
      input("defines", { placeholder: "SLOTS=2,4 MESSAGES=6", spellcheck: false })),
    html("div", { class: "filters" }, field("Most states", count("max_states", "no limit")),
      field("Most depth", count("max_depth", "no limit")), field("Workers", count("workers", "as needed")),
      userField),
    html("label", {}, input("reuse", { type: "checkbox", checked: "" }), " Reuse an identical job's result"),
    html("label", {}, input("assumptions", { type: "checkbox" }), " If it is safe, try weaker fabrics"),
    html("label", {}, input("exhaustive", { type: "checkbox" }), " Search breadth-first alone (exhaustive)"),
    plan, html("p", {}, send), outcome)));

// By their text: the last request, and all whose fate is unknown. Sent again, one has the same keys, so it
// makes no second job.
const attempts = new Map();
let readOnly = false;
let kept = null;  // The draft as it was last sent or copied from a job, when replacing it loses nothing.

const draft = () => JSON.stringify([editor.files(), form.elements.defines.value]);

const variants = () => variantsOf(editor.files(), form.elements.defines.value);

function edited(note) {
  patch(outcome, note ? html("p", { class: "reason" }, note) : null);
  showPlan();
}

function showPlan() {
  if (readOnly) patch(outcome, html("p", {}, "Your token is read-only, so you cannot submit."));
  try {
    const all = variants();
    const groups = new Set(all.map(({ files }) => files));
    const line = ([main, ...imports]) => html("li", {}, html("code", {}, main.name),
      imports.length > 0 ? `, with ${imports.map(({ name }) => name).join(", ")}` : "");
    patch(plan, html("ul", {}, [...groups].map(line)));
    send.textContent = all.length > 0 ? `Submit ${counted(all.length, "job")}` : "Submit";
    send.disabled = all.length === 0 || readOnly;
  } catch (problem) {
    patch(plan, html("p", { class: "error" }, problem.message));
    send.disabled = true;
  }
}

function forgetSettledAttempts() {
  for (const [text, { inDoubt }] of attempts) if (!inDoubt) attempts.delete(text);
}

function request() {
  const { elements } = form;
  const limits = Object.fromEntries(["max_states", "max_depth", "workers"]
    .filter((name) => elements[name].value).map((name) => [name, elements[name].valueAsNumber]));
  const flags = Object.fromEntries(["reuse", "assumptions", "exhaustive"]
    .map((name) => [name, elements[name].checked]));
  const jobs = variants().map((variant) => ({ variant, ...flags, ...limits }));
  const user = userField.hidden ? undefined : elements.user.value.trim() || undefined;
  const text = JSON.stringify([user, jobs]);
  if (!attempts.has(text)) {
    forgetSettledAttempts();
    attempts.set(text, { key: crypto.getRandomValues(new Uint32Array(4)).join("-"), inDoubt: false });
  }
  const attempt = attempts.get(text);
  const keyed = jobs.map((job, index) => ({ ...job, key: `${attempt.key}/${index}` }));
  return { attempt, body: { user, sweep: true, jobs: keyed } };
}

function showRefusal(error, jobs, attempt) {
  // A later refusal says nothing of an earlier try.
  attempt.inDoubt ||= ["unreachable", "fate_unknown", "internal"].includes(error.code);
  const variant = error.code === "bad_variant" && jobs[error.index].variant;
  const label = variant && `${variant.files[0].name} ${assignments(variant.defines)}`.trim();
  const why = variant ? `${label} does not compile.` : sentence(error.message);
  patch(outcome, html("p", { class: "error" }, attempt.inDoubt
    ? `${why} The submission may or may not be saved. Submit it again from this page, unchanged: that ` +
      "makes no job twice."
    : `Nothing was submitted${variant ? ":" : "."} ${why}`),
  variant ? html("pre", { tabindex: 0 }, error.message) : null);
  if (variant) editor.pointAt(error.message);
}

// The form stays in view only if it has something to say.
function showSubmitted(jobs, skipped) {
  const place = jobs.length === 1 ? [`job/${jobs[0].job}`] : ["", { user: jobs[0].user }];
  patch(outcome, skipped.length === 0 ? null : html("p", {},
    "Submitted ", html("a", { href: linkTo(...place) }, counted(jobs.length, "job")),
    `. Skipped ${counted(skipped.length, "combination")} that a `,
    html("code", {}, "require"), " excludes."));
  if (skipped.length === 0) go(...place);
}

form.addEventListener("input", () => edited());
form.addEventListener("submit", async (event) => {
  event.preventDefault();
  if (send.ariaDisabled === "true") return;
  const [{ attempt, body }, sent] = [request(), draft()];
  editor.markSent();
  send.ariaDisabled = true;
  patch(outcome, html("p", {}, "Submitting\u2026"));
  try {
    const { jobs, skipped } = await post("jobs", body);
    attempt.inDoubt = false;
    kept = sent;
    showSubmitted(jobs, skipped);
  } catch (error) {
    showRefusal(error, body.jobs, attempt);
  } finally {
    send.ariaDisabled = false;
    if (outcome.firstChild && !form.isConnected) go("submit");  // The user has looked elsewhere meanwhile.
  }
});

async function load({ from }) {
  const variant = /^\d+$/.test(from) ? await get(`jobs/${from}/variant`) : null;
  if (variant && !hasText(variant)) throw new ApiError({ message: `the text of job ${from} was not kept` });
  return { from, variant };
}

// Nothing of the last submission carries over: no limit, option or user.
function copyJob(variant) {
  form.reset();
  editor.replace(variant.files);
  form.elements.defines.value = assignments(variant.defines);
  kept = draft();
  forgetSettledAttempts();
  patch(outcome);
}

function offerJob(from, variant) {
  const choice = (label, action) => {
    const button = html("button", { type: "button" }, label);
    button.addEventListener("click", () => {
      action();
      offer.hidden = true;
      showPlan();
    });
    return button;
  };
  offer.replaceChildren("The form holds a draft that you have not submitted. ",
    choice(`Replace it with job ${from}`, () => copyJob(variant)), " ", choice("Keep the draft", () => {}));
}

function show({ from, variant }, cluster) {
  readOnly = cluster.read_only;
  userField.hidden = !cluster.admin;
  form.elements.user.placeholder = cluster.user;
  offer.hidden = !variant || draft() === kept || editor.files().every(({ text }) => text.trim() === "");
  if (variant) {
    if (offer.hidden) copyJob(variant);
    else offerJob(from, variant);
    history.replaceState(null, "", linkTo("submit"));  // Coming back must not undo the edits.
  }
  showPlan();
  return true;
}

export function submitView() {
  return { root: form, title: "Submit", load, show };
}
