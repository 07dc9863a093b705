// The files of the submit form: chosen from disk or typed in, and each open to editing.
import { html } from "../trace/dom.js";
import { baseName } from "./variants.js";
import { bytes } from "./words.js";

const MOST_BYTES = 1 << 20;  // The language's limit.

async function readFile(file) {
  if (file.size > MOST_BYTES) throw new Error(`${file.name} is over the limit of ${bytes(MOST_BYTES)}.`);
  const content = new Uint8Array(await file.arrayBuffer());
  if (content.includes(0)) throw new Error(`${file.name} is not UTF-8 text; save it as UTF-8.`);
  return { name: file.name, text: new TextDecoder().decode(content) };
}

export class Editor {
  // `changed` is called with what the user should know of the change, if anything. Before that, `removed` is
  // called if a text has gone, with whether no file or job has it.
  constructor(changed, removed) {
    this.changed = changed;
    this.removed = removed;
    this.cards = html("div", {});
    this.asRead = new WeakMap();      // For each text area, the text that it had from a file on disk.
    this.replaceable = new WeakMap(); // And the text that it could lose, since it is done with.
    const picker = html("input", { id: "picker", type: "file", multiple: "", hidden: "" });
    const choose = html("button", { type: "button" }, "Choose files\u2026");
    const blank = html("button", { type: "button", id: "blank" }, "Type or paste one");
    choose.addEventListener("click", () => picker.click());
    picker.addEventListener("change", async () => {
      await this.read([...picker.files]);
      picker.value = "";
    });
    blank.addEventListener("click", () => {
      const count = this.cards.children.length;
      this.add({ name: count === 0 ? "ring.ring" : `ring${count + 1}.ring`, text: "" }).focus();
      changed();
    });
    this.root = html("div", {}, html("p", { class: "actions" }, choose, blank, picker,
      html("span", { class: "faint" }, "Add the files that they import too.")), this.cards);
  }

  files() {
    return [...this.cards.children].map((card) => ({ name: card.querySelector("input").value.trim(),
                                                     text: card.querySelector("textarea").value }));
  }

  async read(chosen) {
    try {
      this.changed((await Promise.all(chosen.map(readFile))).map((file) => this.take(file)).join(" ").trim());
    } catch (error) {
      this.changed(error.message);
    }
  }

  // A browser does not tell a file's folder, so a fix on disk looks like another variant of the same name. It
  // replaces only a text that has been submitted, and that a job or a file still has.
  take(file) {
    const alike = this.files().filter(({ name }) => baseName(name) === file.name);
    if (alike.some(({ text }) => text === file.text.replace(/\r\n?/g, "\n"))) return "";
    const area = alike.length === 1 && this.area(alike[0].name);
    if (area && this.replaceable.get(area) === area.value) {
      area.value = file.text;
      this.asRead.set(area, area.value);
      this.replaceable.delete(area);
      return `The chosen file has replaced the text of ${alike[0].name}.`;
    }
    const added = this.add(file);
    this.asRead.set(added, added.value);
    const others = alike.map(({ name }) => name).join(" and ");
    return others && `${file.name} was added beside ${others}. Remove any that it replaces.`;
  }

  // Gives what to call once the cluster has saved these texts.
  markSent() {
    const texts = [...this.cards.querySelectorAll("textarea")].map((area) => [area, area.value]);
    const mark = ([area, text]) => this.replaceable.set(area, text);
    texts.filter(([area, text]) => this.asRead.get(area) === text).forEach(mark);
    return () => texts.forEach(mark);
  }

  area(name) {
    return this.cards.children[this.files().findIndex((file) => file.name === name)]?.lastChild;
  }

  add({ name, text }) {
    const area = html("textarea", { spellcheck: false, wrap: "off", "aria-label": `Text of ${name}` }, text);
    const remove = html("button", { type: "button" }, "Remove");
    const card = html("div", { class: "file" }, html("p", { class: "actions" },
      html("input", { value: name, required: "", "aria-label": "File name" }), remove), area);
    remove.addEventListener("click", () => {
      card.remove();
      this.removed(![this.asRead.get(area), this.replaceable.get(area), ""].includes(area.value));
      this.root.querySelector("button").focus();
      this.changed();
    });
    this.cards.append(card);
    return area;
  }

  replace(files) {
    this.cards.replaceChildren();
    for (const file of files) this.add(file);
  }

  // Puts the cursor where a message of the form "FILE:LINE:COLUMN: ..." points.
  pointAt(message) {
    const [, name, line, column] = message.match(/^(.+?):(\d+):(\d+): /) ?? [];
    const area = name && (this.area(name) ?? this.area(name.split("/").at(-1)));
    if (!area) return;
    const lines = area.value.split("\n");
    const start = lines.slice(0, line - 1).reduce((sum, text) => sum + text.length + 1, 0);
    area.focus();
    area.setSelectionRange(start + Number(column) - 1, start + Number(column) - 1);
    area.scrollTop = area.scrollHeight * line / lines.length - area.clientHeight / 2;
  }
}
