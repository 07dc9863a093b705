// The form that submits jobs. It outlives its view, and holds a draft of the user who is signed in.
import { html } from "../trace/dom.js";
import { ApiError, get, post, stringify } from "./api.js";
import { Drafts } from "./drafts.js";
import { Editor } from "./editor.js";
import { field } from "./parts.js";
import { patch } from "./patch.js";
import { go, linkTo } from "./route.js";
import { hasText, variantsOf } from "./variants.js";
import { assignments, counted, moment, sentence } from "./words.js";

const input = (name, attributes) => html("input", { name, autocomplete: "off", ...attributes });
const count = (name, placeholder) => input(name, { type: "number", min: 1, step: 1, placeholder });

const editor = new Editor(edited, (isEdited) => (isEdited || !hasDraft()) && drafts.fork());
const plan = html("div", { id: "plan", "aria-live": "polite" });
const outcome = html("div", { id: "outcome", role: "alert" });
const send = html("button", { class: "primary", id: "send" }, "Submit");
const userField = field("As user", input("user", {}));
const offer = html("p", { id: "offer", class: "reason", role: "alert", hidden: "" });
const saved = html("div", { id: "drafts" });
const heading = [html("h1", {}, "Submit"), offer, saved];
const form = html("form", { id: "submit", hidden: "" }, heading, html("div", { class: "columns" },
  editor.root,
  html("div", { class: "settings" },
    field("Parameters, as for -D. Commas sweep one.",
      input("defines", { placeholder: "SLOTS=2,4 MESSAGES=6", spellcheck: false })),
    html("div", { class: "filters" }, field("Most states", count("max_states", "12 billion")),
      field("Most depth", count("max_depth", "no limit")), field("Workers", count("workers", "as needed")),
      field("Most seconds", input("max_time", { type: "number", step: "any", placeholder: "no limit" })),
      userField),
    html("label", {}, input("reuse", { type: "checkbox", checked: "" }), " Reuse an identical job's result"),
    html("label", {}, input("assumptions", { type: "checkbox" }), " If it is safe, try weaker fabrics"),
    html("label", {}, input("exhaustive", { type: "checkbox" }), " Search breadth-first alone (exhaustive)"),
    html("label", {}, input("first_trace", { type: "checkbox" }), " Stop at the first trace"),
    plan, html("p", {}, send), outcome)));

// By their text: the last request, and all whose fate is unknown. Sent again, one has the same keys, so it
// makes no second job.
const attempts = new Map();
let readOnly = false;
let kept = null;  // The draft as it was last sent or copied from a job, when replacing it loses nothing.
let user = null;
let drafts = null;
let isAtRisk = false;  // The browser has no room for the draft.

const draft = () => JSON.stringify([editor.files(), settingValues()]);

const variants = () => variantsOf(editor.files(), form.elements.defines.value);

const hasDraft = () => draft() !== kept && editor.files().some(({ text }) => text.trim() !== "");

const settings = () => [...form.querySelectorAll(".settings input")];

const valueKey = (element) => element.type === "checkbox" ? "checked" : "value";

const settingValues = () => Object.fromEntries(settings().map((one) => [one.name, one[valueKey(one)]]));

function button(label, action) {
  const element = html("button", { type: "button" }, label);
  element.addEventListener("click", action);
  return element;
}

function saveDraft() {
  isAtRisk = false;
  try {
    if (hasDraft()) drafts.save({ files: editor.files(), values: settingValues() });
    else drafts.discard();
  } catch (error) {
    if (error.name !== "QuotaExceededError") throw error;
    isAtRisk = true;
  }
  listDrafts();
}

function listDrafts() {
  const line = (key) => html("p", { class: "reason" },
    `You have another draft, of ${drafts.read(key).files.map(({ name }) => name).join(", ")}. `,
    isAtRisk ? null : button("Open it", () => {
      drafts.use(key);
      openDraft();
    }), " ", button("Discard it", () => {
      drafts.discard(key);
      saveDraft();
    }));
  const warning = html("p", { class: "error" }, "This browser has no room to keep the draft.");
  saved.replaceChildren(...isAtRisk ? [warning] : [], ...drafts.others().map(line));
}

// Nothing of the last submission carries over: no limit, option or user.
function fill(files, values) {
  form.reset();
  editor.replace(files);
  for (const element of settings()) {
    if (element.name in values) element[valueKey(element)] = values[element.name];
  }
  kept = null;
  offer.hidden = true;
  patch(outcome);
}

function openDraft() {
  const { files, values } = drafts?.read() ?? { files: [], values: {} };
  fill(files, values);
  isAtRisk = false;
  if (drafts) listDrafts();
  showPlan();
}

// Null while nobody is signed in.
export function useDraftsOf(name) {
  if (name === user) return;
  user = name;
  drafts = name === null ? null : new Drafts(name);
  form.hidden = !drafts;
  saved.replaceChildren();
  attempts.clear();
  openDraft();
}

function edited(note) {
  if (!drafts) return;
  patch(outcome, note ? html("p", { class: "reason" }, note) : null);
  showPlan();
  saveDraft();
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
  const exactly = (text) => /^\d+$/.test(text) ? BigInt(text) : Number(text);
  const limits = Object.fromEntries(["max_states", "max_depth", "workers", "max_time"]
    .filter((name) => elements[name].value).map((name) => [name, exactly(elements[name].value)]));
  const flags = Object.fromEntries(["reuse", "assumptions", "exhaustive"]
    .map((name) => [name, elements[name].checked]));
  const trace = elements.first_trace.checked ? "first" : undefined;
  const jobs = variants().map((variant) => ({ variant, ...flags, ...limits, trace }));
  const owner = userField.hidden ? undefined : elements.user.value.trim() || undefined;
  const text = stringify([owner, jobs]);
  if (!attempts.has(text)) {
    forgetSettledAttempts();
    attempts.set(text, { key: crypto.getRandomValues(new Uint32Array(4)).join("-"), inDoubt: false });
  }
  const attempt = attempts.get(text);
  const keyed = jobs.map((job, index) => ({ ...job, key: `${attempt.key}/${index}` }));
  return { attempt, body: { user: owner, sweep: true, jobs: keyed } };
}

// A proxy may answer 200 in the cluster's place.
async function submit(body) {
  const answer = await post("jobs", body);
  if (Array.isArray(answer?.jobs) && answer.jobs.length + answer.skipped?.length === body.jobs.length) {
    return answer;
  }
  throw new ApiError({ code: "unreachable", message: "the answer is not a coordinator's" });
}

function showRefusal(error, jobs, attempt) {
  // A later refusal says nothing of an earlier try.
  attempt.inDoubt ||= !error.savedNothing;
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
function showSubmitted(jobs, skipped, isRepeat) {
  const place = jobs.length === 1 ? [`job/${jobs[0].job}`] : ["", { user: jobs[0].user }];
  if (skipped.length === 0 && !isRepeat) {
    patch(outcome);
    go(...place);
    return;
  }
  const anew = button("Submit anew", () => {
    forgetSettledAttempts();
    form.requestSubmit();
  });
  const excluded = [` Skipped ${counted(skipped.length, "combination")} that a `,
                    html("code", {}, "require"), " excludes."];
  outcome.replaceChildren(html("p", {},
    "Submitted ", html("a", { href: linkTo(...place) }, counted(jobs.length, "job")),
    isRepeat ? [" earlier, so nothing new was started. ", anew] : ".", skipped.length > 0 ? excluded : null));
}

// Two tabs that have one draft open part ways at the first edit.
addEventListener("storage", ({ key }) => {
  if (!drafts) return;
  if (key === drafts.key) {
    drafts.fork();
    saveDraft();
  }
  listDrafts();
});
addEventListener("beforeunload", (event) => isAtRisk && event.preventDefault());
form.addEventListener("input", () => edited());
form.addEventListener("submit", async (event) => {
  event.preventDefault();
  if (send.ariaDisabled === "true") return;
  const [{ attempt, body }, sent, sender] = [request(), draft(), drafts];
  const markSaved = editor.markSent();
  send.ariaDisabled = true;
  patch(outcome, html("p", {}, "Submitting\u2026"));
  try {
    const { jobs, skipped } = await submit(body);
    if (drafts !== sender) return;
    attempt.inDoubt = false;
    kept = sent;
    markSaved();
    saveDraft();
    showSubmitted(jobs, skipped, attempt.acknowledged);
    attempt.acknowledged = true;
  } catch (error) {
    if (drafts === sender) showRefusal(error, body.jobs, attempt);
  } finally {
    send.ariaDisabled = false;
    if (outcome.firstChild && !form.isConnected) go("submit");  // The user has looked elsewhere meanwhile.
  }
});

async function load({ from }) {
  if (!/^\d+$/.test(from)) return {};
  const [variant, options] = await Promise.all([get(`jobs/${from}/variant`), get(`jobs/${from}/options`)]);
  if (!hasText(variant)) throw new ApiError({ message: `the text of job ${from} was not kept` });
  return { job: { id: from, variant, options } };
}

function copyJob({ id, variant, options }) {
  fill(variant.files,
    { ...options, first_trace: options.trace === "first", defines: assignments(variant.defines) });
  if (options.finish_by) {
    patch(outcome, html("p", { class: "reason" },
      `Job ${id} was to finish by ${moment(options.finish_by)}. The new one has no such hour.`));
  }
  editor.markSent()();
  kept = draft();
  forgetSettledAttempts();
  saveDraft();
}

function offerJob(job) {
  const choice = (label, action) => button(label, () => {
    action();
    offer.hidden = true;
    showPlan();
  });
  offer.replaceChildren("The form holds a draft that you have not submitted. ",
    choice(`Replace it with job ${job.id}`, () => copyJob(job)), " ", choice("Keep the draft", () => {}));
}

function show({ job }, cluster) {
  readOnly = cluster.read_only;
  userField.hidden = !cluster.admin;
  form.elements.user.placeholder = cluster.user;
  offer.hidden = !job || !hasDraft();
  if (job) {
    if (offer.hidden) copyJob(job);
    else offerJob(job);
    history.replaceState(null, "", linkTo("submit"));  // Coming back must not undo the edits.
  }
  showPlan();
  return true;
}

export function submitView() {
  return { root: form, title: "Submit", load, show };
}
