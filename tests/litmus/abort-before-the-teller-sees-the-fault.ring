// The sender reports a refusal, and only later polls a fault. The neighbour can give up in between.
// expect: violation abort
// expect with EARLY=false: safe
param EARLY = true;

fabric { loss = 1; cpu = sc; }
host tx { mem dead: bool; }
host rx { }
receives none on rx: 1 = 0;
qp first: tx <-> rx { receives = none; rnr = fail; reliable = true; }
qp second: tx <-> rx;

process sender on tx {
  send(first, 0);
  if (poll(first) == OK) { return; }
  dead = EARLY;
  send(second, 0);
  if (poll(second) != OK) { dead = true; }
}

service neighbour on tx { await (failed(second)); await (dead); abort; }
