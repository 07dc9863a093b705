// The answer turns twice before the index is written, and once more behind it if AGAIN is set.
// expect: safe
// expect with AGAIN=true: violation assertion
// expect with PICKED=false: violation assertion
// expect with LANES=1: safe
param LANES = 2;
param PICKED = true;
param AGAIN = false;

fabric { cpu = arm; }

host tx { mem asked: bool; }
host rx { mem turn: 0..1; mem done: bool; }
qp q[LANES]: tx <-> rx;

process sender on tx {
  send(q[1 % LANES], 0);
  if (AGAIN) { await (asked); send(q[1 % LANES], 0); }
}

process taker on rx {
  recv(q[1 % LANES]); mfence; turn = 1; mfence;
  if (AGAIN) { write(q[0], tx.asked, true); recv(q[1 % LANES]); mfence; }
  done = true;
}

process looker on rx {
  var is_done: bool = done;
  var i: 0..1 = turn;
  assert(!(is_done && i == 1 && has_notice(q[(PICKED ? i : 1) % LANES])));
}
