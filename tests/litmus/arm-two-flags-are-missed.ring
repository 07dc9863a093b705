// Two flags are set and cleared again. While the reader is about to load one, it keeps the old value of the other, so it
// hangs only if a load has seen both writes of a flag.
// expect: violation stuck
// expect with RACE=1: violation stuck
// expect with GUARD=1: violation stuck
// expect with GUARD=1 RACE=1: violation stuck
param RACE = 0;
param GUARD = false;

fabric { cpu = arm; }

host tx { }
host rx { mem left: bool; mem right: bool; }

qp link[2]: tx <-> rx;

process writer on tx {
  write(link[0], rx.left, true);
  write(link[RACE], rx.left, false);
  write(link[0], rx.right, true);
  write(link[RACE], rx.right, false);
}

process reader on rx {
  if (GUARD) { choose { when (left) { } when (right) { } } } else { while (!left && !right) { } }
}
