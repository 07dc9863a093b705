// The form that filters the list of jobs, and the API's parameters for what it says.
import { html } from "../trace/dom.js";
import { KINDS, VERDICTS, kindText } from "./glance.js";
import { field } from "./parts.js";
import { patch } from "./patch.js";
import { currentRoute, go } from "./route.js";
import { counted } from "./words.js";

// The counts ignore `show`, so that they go on offering the other verdicts.
export function summaryParameters({ night, user, file }) {
  return { night: night === "all" ? "" : night || "latest", user, file };
}

export function listParameters(query) {
  const name = VERDICTS.includes(query.show) ? "verdict" : "state";
  const kind = query.show === "weakened" ? { weakened: "true" } : { weakened: "false", [name]: query.show };
  return { ...summaryParameters(query), ...kind, judged: "true", brief: "true", before: query.before };
}

export function filterForm() {
  const select = (name) => html("select", { name });
  const form = html("form", { class: "filters", role: "search" },
    field("Night", select("night")), field("User", select("user")), field("Verdict", select("show")),
    field("File name contains", html("input", { name: "file", type: "search", autocomplete: "off" })));
  const apply = (event) => {
    event.preventDefault();
    go("", Object.fromEntries(new FormData(form)));
  };
  form.addEventListener("change", apply);
  form.addEventListener("submit", apply);
  form.elements.file.value = currentRoute().query.file ?? "";
  return form;
}

// Each choice is a value and its text. The chosen value is offered even if no job has it.
function offer(select, choices, chosen = "") {
  const all = choices.some(([value]) => value === chosen) ? choices : [...choices, [chosen, chosen]];
  patch(select, all.map(([value, text]) => html("option", { value, "data-key": `=${value}` }, text)));
  if (select.dataset.chosen !== chosen) select.value = select.dataset.chosen = chosen;
}

export function showFilters({ elements }, query, nights, users) {
  const dates = nights.map(({ night, jobs }) => [night, `${night} (${counted(jobs, "job")})`]);
  const shows = [...KINDS, "unfinished", "weakened"];
  offer(elements.night, [["", "latest"], ["all", "all nights"], ...dates], query.night);
  offer(elements.user, [["", "everyone"], ...users.map((user) => [user, user])], query.user);
  offer(elements.show, [["", "any"], ...shows.map((kind) => [kind, kindText(kind)])], query.show);
  if (document.activeElement !== elements.file) elements.file.value = query.file ?? "";
}
