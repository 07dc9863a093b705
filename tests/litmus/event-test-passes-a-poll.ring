// `has_event` passes the store by which a `poll` makes room, as any load does.
// expect: violation final
// expect with FENCE=1: safe
param FENCE = 0;

fabric { }
host near { mem no_event: bool; mem no_room: bool; }
host far { }
qp out: near <-> far { depth = 1; }
qp bell: near <-> far;

process poller on near {
  arm(bell, notices);
  send(out, 0);
  poll(out);
  if (FENCE) { mfence; }
  no_event = !has_event(bell, notices);
}
process ringer on far { recv(out); send(bell, 0); }
process tester on near { recv(bell); no_room = !has_room(out); }
final !(near.no_event && near.no_room);
