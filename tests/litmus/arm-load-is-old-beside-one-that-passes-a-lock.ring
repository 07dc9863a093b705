// Of two loads before a lock, the first runs behind the block's store, and the second before the lock's release.
// expect: violation assertion
// expect with FENCED=true: safe
param FENCED = false;

fabric { cpu = arm; }

host h { mem early: bool; mem late: bool; mem released: bool; mem entered: bool; }

process other on h {
  early = true;
  atomic { released = true; }
  await (entered);
  late = true;
}

process locker on h {
  var first: bool = late;
  var second: bool = early;
  var third: bool;
  if (FENCED) { load_fence; }
  atomic { third = released; entered = true; }
  assert(!(first && !second && third));
}
