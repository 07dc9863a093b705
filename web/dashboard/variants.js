// From the files and parameters of the submit form to variants. A file is `{ name, text }`.
// These functions throw an Error whose message is ready to show.
import { commas } from "./words.js";

const MOST_VARIANTS = 1000;  // One request, so that all are saved or none.

// Comments and other strings are matched too, so that an `import` within one is passed over.
const IMPORT = /\/\/.*|\/\*[^]*?\*\/|\bimport(?:\s|\/\/.*\n|\/\*[^]*?\*\/)*"([^"\n]*)"|"(?:\\.|[^"\\\n])*"/g;

export const baseName = (path) => path.split("/").at(-1);

function resolved(importer, path) {
  const parts = path.startsWith("/") ? [""] : importer.split("/").slice(0, -1);
  for (const part of path.split("/")) {
    if (part === ".." && parts.length > 0 && parts.at(-1) !== "..") parts.pop();
    else if (part !== "." && part !== "") parts.push(part);
  }
  return parts.join("/");
}

// A browser tells a chosen file's name but not its folder, so an import also matches by name alone. One
// that matches nothing is left to the compiler, which points at its line.
function withImports(main, files) {
  const held = [{ name: main.name, file: main }];
  for (const { name: importer, file } of held) {
    for (const [, path] of file.text.matchAll(IMPORT)) {
      const name = path && resolved(importer, path);
      if (!name || held.some((other) => other.name === name)) continue;
      const found = files.find((other) => other.name === name) ??
        files.find((other) => other.name === baseName(name));
      if (found && held.every((other) => other.file !== found)) held.push({ name, file: found });
    }
  }
  return held;
}

// Each file that no other imports is a main file. Gives the list of files for each, that one first.
export function groupFiles(files) {
  const twice = files.find(({ name }, index) => files.findIndex((file) => file.name === name) !== index);
  if (twice) throw new Error(`Two files are named ${twice.name}. Give each its path, as the imports do.`);
  const groups = files.map((file) => withImports(file, files));
  const imports = (a, b) => a !== b && groups[a].some(({ file }) => file === files[b]);
  // Of files that import each other, the first is the main one.
  const mains = groups.filter((_, a) => !groups.some((_, b) => imports(b, a) && (b < a || !imports(a, b))));
  const paths = new Map();
  for (const { name, file } of mains.flat()) {
    if ((paths.get(file) ?? name) !== name) {
      throw new Error(`${file.name} could be ${paths.get(file)} or ${name}. Give each file its path.`);
    }
    paths.set(file, name);
  }
  return mains.map((group) => group.map(({ name, file }) => ({ name, text: file.text })));
}

// As 2,500 may be. Values that double, as 64,128, are a sweep.
function mayBeOneNumber(list, values) {
  return /^[-+]?\d{1,3}(,\d{3}){1,6}$/.test(list) &&
    values.slice(1).some((value, index) => Number(value) !== 2 * Number(values[index]));
}

// "SLOTS=2,4 -D MODE=blind" gives the `defines` of two variants.
export function expandSweep(text) {
  let all = [{}];
  for (const word of text.replace(/\s*([=,])\s*/g, "$1").split(/\s+/)) {
    if (word === "" || word === "-D") continue;
    const [, name, list] = word.match(/^(?:-D)?([\w.]+)=([^,]+(?:,[^,]+)*)$/) ?? [];
    if (!name) throw new Error(`Write "${word}" as NAME=VALUE, or as NAME=VALUE,VALUE to sweep it.`);
    if (Object.hasOwn(all[0], name)) throw new Error(`${name} is set twice.`);
    const values = list.replace(/^\[(.+)\]$/, "$1").split(",");
    if (/,0\d/.test(list)) {
      throw new Error(`In "${word}", a comma separates values, so write a number without one.`);
    }
    if (mayBeOneNumber(list, values)) {
      throw new Error(
        `"${word}" could be one number or a sweep. Write ${name}=${values.join("")} or ${name}=[${list}].`);
    }
    const distinct = [...new Set(values)];
    requireFew(all.length * distinct.length);
    all = all.flatMap((defines) => distinct.map((value) => ({ ...defines, [name]: value })));
  }
  return all;
}

function requireFew(count) {
  if (count > MOST_VARIANTS) throw new Error(`That makes more than ${commas(MOST_VARIANTS)} variants.`);
}

export function variantsOf(files, sweep) {
  const groups = groupFiles(files);
  const settings = expandSweep(sweep);
  requireFew(groups.length * settings.length);
  return groups.flatMap((group) => settings.map((defines) => ({ files: group, defines })));
}

// `nightly` records a variant that does not compile with one empty file.
export const hasText = ({ files }) => files.some(({ text }) => text !== "");
