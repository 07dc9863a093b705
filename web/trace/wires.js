// Pairs each packet's departure with its end: its arrival, its loss, or neither before the trace is over.
// A wire is {style, label, from: {event, lane}, to: {event, lane}, arrives}. One that does not arrive stops
// short of its lane. The events at a wire's ends get its `route`.

export function findWires(trace) {
  const wires = [];
  const flying = new Map();  // By request: its packets in flight, oldest first.
  const routes = new Map();  // By request: the lanes of its requester's adapter and its responder's.
  const land = (number, departure, event, style, label) => {
    const [near, far] = routes.get(number);
    const arrives = style === "packet" || style === "late";
    wires.push({style, label, arrives, from: {event: departure, lane: near}, to: {event, lane: far}});
  };
  const drop = (number, event, style, label) => {
    for (const departure of flying.get(number) ?? []) land(number, departure, event, style, label);
    flying.delete(number);
  };
  const loseAcknowledgement = (number, event) => {
    if (!routes.has(number)) return;
    const [near, far] = routes.get(number);
    wires.push({style: "lost acknowledgement", label: `acknowledgement of #${number} lost`, arrives: false,
                ownRow: true, from: {event, lane: far}, to: {event, lane: near}});
  };

  trace.events.forEach((event, index) => {
    const number = event.request;
    // Under `srd` no step transmits, and an arrival is an arrow from the requester's adapter.
    const crosses = event.kind === "piece_at_responder" && trace.lanes[event.to]?.kind === "adapter";
    if (crosses) routes.set(number, [event.to, event.lane]);
    if (event.arrives) event.route = routes.get(number);
    if (event.kind === "transmit") {
      event.route = [event.lane, event.to];
      routes.set(number, event.route);
      flying.set(number, [...(flying.get(number) ?? []), index]);
    } else if (event.arrives && flying.get(number)?.length) {
      const [departure] = flying.get(number).splice(event.passed, 1);
      land(number, departure, index, event.late ? "late" : "packet", null);
    } else if (event.kind === "acknowledge") {
      const [near, far] = routes.get(number);
      const ends = {from: {event: index, lane: far}, to: {event: index, lane: near}};
      if (near !== far) wires.push({style: "acknowledgement", arrives: true, ...ends});
    } else if (event.kind === "lose_acknowledgement") {
      loseAcknowledgement(number, index);
    }
    if (event.kind !== "kill_adapter") {
      for (const lost of event.lost) drop(lost, index, "lost", `#${lost} lost`);
    }
    const unheard = event.failed.filter((n) => trace.requests[n - 1].fate === "acknowledgement_lost");
    if (unheard.length > 0) loseAcknowledgement(unheard.at(-1), index);
  });
  for (const number of [...flying.keys()]) {
    drop(number, trace.events.length - 1, "flying", `#${number} still in flight`);
  }
  return wires;
}
