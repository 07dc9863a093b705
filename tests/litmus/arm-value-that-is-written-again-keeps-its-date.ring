// A load of the index can have read its first write, though a second has since given the same value. A CPU atomic
// that comes behind the second cannot.
// expect: violation assertion
// expect with BY_ATOMIC=true: safe
param BY_ATOMIC = false;

fabric { cpu = arm; }

host h { mem slot[2]: bool; mem index: 0..1; mem done: bool; }

process writer on h { index = 1; mfence; slot[1] = true; mfence; index = 1; mfence; done = true; }

process reader on h {
  await (done);
  var i: 0..1 = BY_ATOMIC ? cpu_fetch_add(index, 0) : index;
  assert(i == 0 || slot[i]);
}
