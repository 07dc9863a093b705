// No thread sees a timer start, or a queue be armed, ahead of earlier stores. But neither is a fence, whoever looks.
// expect with ARMS=0,1: violation final
// expect with ARMS=0,1 LOOKS=0: violation final
param ARMS = 0;
param LOOKS = 1;

fabric { }
host h { mem x: bool; mem y: bool; mem saw[2]: bool; }
host far { }
qp q[2]: h <-> far;
timer t[2] on h;

process first on h {
  x = true;
  if (ARMS) { arm(q[1]); } else { start(t[1]); }
  saw[0] = y;
}

process second on h { y = true; mfence; saw[1] = x; }

service watcher on h {
  if (ARMS) { send(q[LOOKS], 0); get_event(q[LOOKS]); } else { await (expired(t[LOOKS])); }
  assert(x);
}

final h.saw[0] || h.saw[1];
