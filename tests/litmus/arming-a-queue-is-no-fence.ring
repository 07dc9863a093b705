// A load passes a store and the `arm` behind it, whoever else uses that queue's events. But no other thread sees the
// event ahead of the store.
// expect with WATCHED=0,1: violation final
// expect with WATCHED=0,1 FENCE=1: safe
param WATCHED = 0;
param FENCE = 0;

fabric { }
host tx { }
host rx { mem lane: 0..1; mem x: bool; mem y: bool; mem saw_x: bool; mem saw_y: bool; }
qp q[2]: tx <-> rx;

process sender on tx { send(q[0], 0); }
process armer on rx { var own: 0..1 = lane; x = true; arm(q[own], notices); if (FENCE) { mfence; } saw_y = y; }
process watcher on rx {
  y = true;
  mfence;
  if (has_event(q[WATCHED], notices)) { assert(x); }
  saw_x = x;
}
final rx.saw_x || rx.saw_y;
