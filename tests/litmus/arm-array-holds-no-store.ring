// A branch on one element of an array variable keeps no store behind the load into another.
// expect: violation assertion
// expect with TESTED=0: safe
param TESTED = 1;

fabric { cpu = arm; }

host h { mem body: 0..2; mem length: 0..2; mem freed: bool; }

process producer on h { await (freed); body = 2; }

process consumer on h {
  var copy[3]: 0..2 = 1;
  copy[0] = body;
  copy[1] = length;
  if (copy[TESTED] != 1) { freed = true; }
  assert(copy[0] == 0 && copy[2] == 1);
}
