// The sequence diagram. Only the rows near the window are drawn, so a long trace stays quick.
/* global html, svg, byId, findWires */

const kRowPx = 26;
const kGutterPx = 44;
const kLeastLanePx = 64;
const kMarginRows = 150;

export function isTrouble(event) {
  return event.fault || event.late || event.kind === "deny" || event.failed.length > 0 ||
    event.lost.length > 0;
}

function styleOf(trace, event) {
  if (event.late) return "late";
  if (event.kind === "repeat_word" || event.kind === "repeat_datagram") return "duplicate";
  if (event.kind === "complete_any") return isTrouble(event) ? "fault refusal" : "acknowledgement";
  if (isTrouble(event)) return "fault";
  if (event.minor) return "minor";
  if (event.delivers) return "delivery";
  if (event.kind === "acknowledge") return "acknowledgement";
  if (trace.lanes[event.to]?.kind === "memory") return "visible";
  return event.kind === "thread" ? "step" : "packet";
}

function arrow(x1, y1, x2, y2) {
  const degrees = Math.atan2(y2 - y1, x2 - x1) * 180 / Math.PI;
  const transform = `translate(${x2} ${y2}) rotate(${degrees})`;
  return [svg("path", {class: "shaft", d: `M${x1} ${y1}L${x2} ${y2}`}),
          svg("path", {class: "tip", d: "M0 0l-9 -4v8z", transform})];
}

export class Diagram {
  constructor(trace, onPick) {
    this.trace = trace;
    this.wires = findWires(trace);
    this.node = byId("diagram");
    this.ruler = document.createElement("canvas").getContext("2d");
    this.ruler.font = "600 12px system-ui, sans-serif";
    this.scroller = byId("scroller");
    this.cursor = svg("rect", {class: "cursor", x: 0, width: "100%", height: kRowPx, y: -kRowPx});
    this.scroller.addEventListener("scroll", () => this.draw());
    this.node.addEventListener("click", (click) => {
      const row = this.rows[Math.floor((click.clientY - this.node.getBoundingClientRect().top) / kRowPx)];
      if (row?.event != null) onPick(row.event);
    });
  }

  // A row holds an event, or a remark that spans the diagram.
  layOut(isShown) {
    const {events, lanes, kind, message} = this.trace;
    const unheard = new Set(this.wires.filter((wire) => wire.ownRow).map((wire) => wire.to.event));
    this.rows = [];
    this.rowOf = events.map((event, index) => {
      if (event.continuation && !events[index - 1]?.continuation) {
        const remark = kind === "starved" ? "The cycle begins here:"
          : "No progress is possible from here. On to the hang:";
        this.rows.push({style: "divider", remark});
      }
      if (unheard.has(index)) this.rows.push({});  // Room for a reply that is no event.
      if (isShown(event)) this.rows.push({event: index});
      return this.rows.length - 1;
    });
    if (kind === "starved") {
      const first = events.findIndex((event) => event.continuation) + 1;
      this.rows.push({style: "divider", remark: `↺ Back to event ${first}, and so on for ever.`});
    }
    this.rows.push({style: kind === "witness" ? "verdict reached" : "verdict",
                    remark: `${kind}: ${message.replaceAll("`", "")}`}, {});
    this.lanePx = Math.max(kLeastLanePx, Math.floor((this.scroller.clientWidth - kGutterPx) / lanes.length));
    this.widthPx = kGutterPx + this.lanePx * lanes.length;
    this.node.setAttribute("width", this.widthPx);
    this.node.setAttribute("height", this.rows.length * kRowPx);
    this.drawHeadings();
    this.drawn = null;
    this.draw();
  }

  // `index` is -1 before the first event.
  moveTo(index) {
    const top = (this.rowOf[index] ?? -1) * kRowPx;
    this.cursor.setAttribute("y", top);
    const room = this.scroller.clientHeight - byId("lanes").offsetHeight;
    if (top < this.scroller.scrollTop + kRowPx || top > this.scroller.scrollTop + room - 3 * kRowPx) {
      this.scroller.scrollTop = top - room / 2;
    }
    this.draw();
    this.reveal(index);
  }

  // Scrolls sideways to the event, if the diagram is wider than the window.
  reveal(index) {
    const {scrollLeft, clientWidth} = this.scroller;
    const boxes = [...this.node.querySelectorAll(`[data-event="${index}"] :is(.label, .shaft, circle)`)]
      .map((part) => part.getBBox());
    if (boxes.length === 0 || this.widthPx <= clientWidth) return;
    const left = Math.min(...boxes.map(({x}) => x)) - kGutterPx;
    const right = Math.max(...boxes.map(({x, width}) => x + width)) + 8;
    if (left >= scrollLeft && right <= scrollLeft + clientWidth) return;
    const middle = right - left > clientWidth ? this.x(this.trace.events[index].lane) : (left + right) / 2;
    this.scroller.scrollLeft = middle - clientWidth / 2;
    this.draw();
  }

  x(lane) {
    return kGutterPx + (lane + 0.5) * this.lanePx;
  }

  y(row) {
    return (row + 0.72) * kRowPx;
  }

  hostSpans() {
    return this.trace.hosts.flatMap((name, host) => {
      const columns = this.trace.lanes.flatMap((lane, column) => lane.host === host ? [column] : []);
      const left = kGutterPx + Math.min(...columns) * this.lanePx;
      return columns.length === 0 ? [] : [{name, left: left + 4, width: columns.length * this.lanePx - 8}];
    });
  }

  drawHeadings() {
    const box = (style, left, width, text, title) =>
      html("div", {class: style, style: `left:${left}px;width:${width}px`, title}, text);
    const width = Math.min(this.lanePx - 2, 130);
    byId("lanes").style.width = `${this.widthPx}px`;
    byId("lanes").replaceChildren(
      ...this.hostSpans().map((span) => box("host", span.left, span.width, span.name, span.name)),
      ...this.trace.lanes.map((lane, index) => {
        const short = lane.kind === "process" ? lane.name : lane.name.slice(lane.name.indexOf(" ") + 1);
        return box(`lane ${lane.kind}`, this.x(index) - width / 2, width, short, lane.name);
      }));
  }

  // Runs right from `x`, or left from it, as far as the diagram has room. Too long a text is cut short.
  label(text, x, y, leftwards = false) {
    const room = Math.min(this.widthPx, this.scroller.clientWidth) - kGutterPx - 6;
    const width = this.ruler.measureText(text).width;
    const shown = width > room ? `${text.slice(0, Math.floor(text.length * room / width) - 2)}…` : text;
    let place = leftwards ? {x, "text-anchor": "end"} : {x};
    if (!leftwards && x + width * 0.9 > this.widthPx) place = {x: this.widthPx - 6, "text-anchor": "end"};
    const fillsAll = width > this.widthPx - kGutterPx - 6;
    if (fillsAll || (leftwards && x - width < kGutterPx)) place = {x: kGutterPx};
    return svg("text", {class: "label", y, ...place}, shown);
  }

  // A label keeps to the side on which its wire is not.
  eventLabel(event, from, to, y) {
    if (!event.route && (from !== to || !isTrouble(event))) {
      return this.label(event.text, Math.min(from, to) + 7, y - 10);
    }
    const leftwards = event.route ? event.lane === Math.min(...event.route) : from < this.widthPx / 2;
    return this.label(event.text, from + (leftwards ? -8 : 8), y - 11, leftwards);
  }

  drawEvent(index, row) {
    const event = this.trace.events[index];
    const y = this.y(row);
    const ends = [event.lane, event.kind === "transmit" ? event.lane : event.to ?? event.lane];
    const [from, to] = (event.reads ? ends.reverse() : ends).map((lane) => this.x(lane));
    return svg("g", {class: `event ${styleOf(this.trace, event)}`, "data-event": index},
      svg("title", {}, `${this.trace.lanes[event.lane].name} ${event.text}`),
      isTrouble(event) && !event.late
        ? svg("rect", {class: "fault-band", x: 0, y: row * kRowPx, width: "100%", height: kRowPx}) : null,
      from === to ? null : arrow(from, y, to, y),
      svg("circle", {cx: from, cy: y, r: 3.5}),
      this.eventLabel(event, from, to, y));
  }

  drawWire(wire) {
    const [[x1, y1], [far, y2]] = [wire.from, wire.to].map(({event, lane, up}) =>
      [this.x(lane), this.y(this.rowOf[event] - up)]);
    const x2 = wire.arrives ? far : x1 + (far - x1) * 0.7;
    const end = wire.style === "flying" ? svg("circle", {cx: x2, cy: y2, r: 2})
      : svg("path", {class: "cross", d: `M${x2 - 5} ${y2 - 5}l10 10m0 -10l-10 10`});
    const shape = wire.arrives ? arrow(x1, y1, x2, y2)
      : [svg("path", {class: "shaft", d: `M${x1} ${y1}L${x2} ${y2}`}), end];
    const caption = () => wire.arrives ? this.label(wire.caption, x1 + (x1 > x2 ? 9 : -9), y1 - 4, x1 < x2)
      : this.label(wire.caption, Math.max(x1, x2) + 9, y2 - 8);
    return svg("g", {class: `wire ${wire.style}`}, shape, wire.caption && caption(),
      wire.label && svg("title", {}, wire.label));
  }

  drawRemark({style, remark}, row) {
    return svg("g", {class: style},
      svg("path", {class: "shaft", d: `M0 ${row * kRowPx + 4}H${this.widthPx}`}),
      svg("g", {class: "pinned"}, this.label(remark, kGutterPx, row * kRowPx + 16)));
  }

  // The events' numbers, which stay in sight while the lanes scroll sideways.
  drawGutter(first, end) {
    const number = ({event}, offset) => event == null ? []
      : svg("text", {class: "number", x: kGutterPx - 6, y: this.y(first + offset) - 5}, String(event + 1));
    return svg("g", {class: "pinned"}, this.rows.slice(first, end).flatMap(number));
  }

  draw() {
    this.node.style.setProperty("--left", `${this.scroller.scrollLeft}px`);
    const top = Math.floor(this.scroller.scrollTop / kRowPx);
    const bottom = top + Math.ceil(this.scroller.clientHeight / kRowPx);
    if (this.drawn && top >= this.drawn.first && bottom <= this.drawn.end) return;
    const [first, end] = [Math.max(0, top - kMarginRows), bottom + kMarginRows];
    this.drawn = {first, end};
    const isNear = (wire) => this.rowOf[wire.from.event] <= end && this.rowOf[wire.to.event] >= first;
    this.node.replaceChildren(
      ...this.hostSpans().map(({left, width}) =>
        svg("rect", {class: "host-band", x: left, width, y: 0, height: "100%"})),
      this.cursor,
      ...this.trace.lanes.map((_, lane) =>
        svg("line", {class: "lifeline", x1: this.x(lane), x2: this.x(lane), y1: 0, y2: "100%"})),
      ...this.wires.filter(isNear).map((wire) => this.drawWire(wire)),
      ...this.rows.slice(first, end).flatMap((row, offset) => {
        if (row.remark) return this.drawRemark(row, first + offset);
        return row.event == null ? [] : this.drawEvent(row.event, first + offset);
      }),
      this.drawGutter(first, end));
  }
}
