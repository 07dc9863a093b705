// The store that a `poll` or `recv` begins with does not push the thread's own out of a buffer of a stated size.
// expect with fabric.late_receives.q=1 BY_RECV=false,true: violation final
// expect with fabric.late_receives.q=1 BY_RECV=false,true FENCE=true: safe
param BY_RECV = false;
param FENCE = false;

fabric { stores = 1; }

host a { mem x: bool; mem y: bool; mem saw_x: bool; mem saw_y: bool; mem saw_room: bool; }
host b { }

qp q: a <-> b { depth = 1; notices = 1; rnr = fail; }

process taker on a {
  flush(q);
  x = true;
  if (BY_RECV) { recv(q); } else { poll(q); }
  if (FENCE) { mfence; }
  saw_y = y;
}

process other on a {
  y = true;
  mfence;
  saw_x = x;
  saw_room = has_room(q);
}

process peer on b { send(q, 0); }

final a.saw_x || a.saw_y;
