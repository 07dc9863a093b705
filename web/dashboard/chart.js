// A chart of one series, as a line over a shaded area. Both axes start at 0.
import { html, svg } from "../trace/dom.js";
import { compact } from "./words.js";

const [WIDTH, HEIGHT] = [640, 200];
const [LEFT, RIGHT, TOP, BOTTOM] = [48, WIDTH - 16, 10, HEIGHT - 22];

// Round whole numbers from 0 to at least `most`.
function ticks(most) {
  const power = 10 ** Math.floor(Math.log10(Math.max(most / 5, 1)));
  const step = [1, 2, 5, 10].map((factor) => factor * power).find((size) => size * 5 >= most);
  return Array.from({ length: Math.max(Math.ceil(most / step), 1) + 1 }, (_, index) => index * step);
}

// `points` are pairs of x and y, by rising x. `note` says in words what the chart shows.
export function chart(title, points, note) {
  const xs = ticks(points.at(-1)?.[0] ?? 0);
  const ys = ticks(points.reduce((most, [, y]) => Math.max(most, y), 0));
  const across = (x) => (LEFT + (RIGHT - LEFT) * x / xs.at(-1)).toFixed(1);
  const up = (y) => (BOTTOM - (BOTTOM - TOP) * y / ys.at(-1)).toFixed(1);
  const line = points.map(([x, y]) => `${across(x)},${up(y)}`).join(" ");
  const foot = ([x]) => `${across(x)},${BOTTOM}`;
  const series = points.length === 0 ? [] : [
    svg("polygon", { points: `${foot(points[0])} ${line} ${foot(points.at(-1))}` }),
    svg("polyline", { points: line }),
    svg("circle", { cx: across(points.at(-1)[0]), cy: up(points.at(-1)[1]), r: 3 }),
  ];
  return html("figure", { class: "chart" },
    html("figcaption", {}, html("b", {}, title), " ", html("span", { class: "faint" }, note)),
    svg("svg", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": `${title}. ${note}` },
      ys.map((y) => svg("line", { x1: LEFT, x2: RIGHT, y1: up(y), y2: up(y) })),
      ys.map((y) => svg("text", { class: "y", x: LEFT - 6, y: up(y) }, compact(y))),
      xs.map((x) => svg("text", { class: "x", x: across(x), y: HEIGHT - 8 }, compact(x))),
      series));
}
