// An event proves the stores of one of the threads that have armed its queue, and an expiry those before its `start`.
// expect with TIMED=0,1: safe
// expect with BOTH=1: violation assertion
param BOTH = 0;
param TIMED = 0;

fabric { }
host near { mem ready[2]: 0..1; }
host far { }
qp q: near <-> far;
timer t on near;

process worker[i in 2] on near { ready[i] = 1; if (TIMED) { start(t); } else { arm(q); } }
service sleeper on near {
  send(q, 0);
  if (TIMED) { await (expired(t)); } else { await (has_event(q)); }
  assert(ready[0] + ready[1] > BOTH);
}
