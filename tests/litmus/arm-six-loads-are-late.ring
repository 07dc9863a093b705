// expect: violation assertion
// expect with FENCE=1: safe
param FENCE = 0;

fabric { cpu = arm; }

host h { mem slot[6]: 0..1; mem freed: bool; }

process producer on h { await (freed); for (i in 0..5) { slot[i] = 1; store_fence; } }

process consumer on h {
  var sum: 0..6 = slot[0] + slot[1] + slot[2] + slot[3] + slot[4] + slot[5];
  if (FENCE) { load_fence; }
  freed = true;
  assert(sum < 6);
}
