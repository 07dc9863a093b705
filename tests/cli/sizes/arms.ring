// Only one of the arms is at fault.
param ARM = 1000;
param BUG = false;
fabric { }
host h { }
process picker on h {
  var picked: 0..1023;
  choose { when (i in 0..1023: true) { picked = i; } }
  assert(!BUG || picked != ARM);
}
