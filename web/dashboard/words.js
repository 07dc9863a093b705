// Numbers, times and jobs as short texts.

const COMMAS = new Intl.NumberFormat("en-US");
const COMPACT = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });

export const commas = (number) => COMMAS.format(number);
export const compact = (number) => COMPACT.format(number);
export const rangeText = (range) => range.map(compact).join(" to ");

export function counted(number, noun, plural = `${noun}s`) {
  return `${commas(number)} ${number === 1 ? noun : plural}`;
}

export const statesOf = ({ method, states }, words = commas) =>
  method === "induction" ? "by induction" : words(states);

export function duration(seconds) {
  if (seconds < 10) return `${Math.max(seconds, 0).toFixed(seconds < 1 ? 2 : 1)} s`;
  const whole = Math.floor(seconds);
  if (whole < 100) return `${whole} s`;
  if (whole < 3600) return `${Math.floor(whole / 60)} min ${whole % 60} s`;
  if (whole < 48 * 3600) return `${Math.floor(whole / 3600)} h ${Math.floor(whole / 60) % 60} min`;
  return `${Math.floor(whole / 86400)} days`;
}

export function bytes(count) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const power = Math.min(Math.floor(Math.log2(Math.max(count, 1)) / 10), units.length - 1);
  const amount = count / 1024 ** power;
  return `${amount.toFixed(power > 0 && amount < 10 ? 1 : 0)} ${units[power]}`;
}

// In the browser's time zone, as "2027-01-04 23:10:05".
export function moment(seconds) {
  return new Date(seconds * 1000).toLocaleString("sv-SE");
}

export function sentence(text) {
  return text.charAt(0).toUpperCase() + text.slice(1) + (text.endsWith(".") ? "" : ".");
}

export function assignments(object) {
  return Object.entries(object).map(([name, value]) => `${name}=${value}`).join(" ");
}

export function weakeningLabel({ setting, value, instead }) {
  return `${setting} = ${value}${instead ? `; ${weakeningLabel(instead)}` : ""}`;
}

export const whyRunAgain = (job) => `It had ended safe on ${job.voided_by}, which was revoked.`;
