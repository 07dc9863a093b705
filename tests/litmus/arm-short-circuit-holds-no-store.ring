// A short circuit that only makes a value is no branch of the thread's. So however the consumer spells the
// check of its slot, the store that frees the slot can pass the load of `body`.
// expect: violation assertion
// expect with FORM=1: violation assertion
// expect with FORM=2: violation assertion
// expect with FORM=3: violation assertion
// expect with FORM=4: violation assertion
// expect with FORM=5: violation assertion
// expect with FORM=6: safe
// expect with FORM=7: safe
// expect with FENCED=true: safe
// expect with FORM=3 FENCED=true: safe
// expect with FORM=4 FENCED=true: safe
param FORM = 0;
param FENCED = false;

fabric { cpu = arm; }

host h { mem body[2]: 0..2; mem length: 0..1 = 1; mem freed: bool; }

process producer on h { await (freed); body[1] = 2; }

process consumer on h {
  var ok: bool = true;
  if (FORM == 0) { assert(body[1] == 0 && length == 1); }
  if (FORM == 1) { assert(length == 1 && body[1] == 0); }
  if (FORM == 2) { assert(forall (i in 0..1) body[1 - i] == 0); }
  if (FORM == 3) { ok = body[1] == 0 || length == 0; }
  if (FORM == 4) { assert((body[1] == 0 ? length : 0) == 1 && body[0] == 0); }
  if (FORM == 5) { assert(ok && body[1] == 0); }
  // These are branches.
  if (FORM == 6) { if (body[1] != 0 || length == 0) { ok = false; } }
  if (FORM == 7) { ok = body[1] == 0 && length == 1; if (!ok) { return; } }
  if (FENCED) { load_fence; }
  freed = true;
  assert(ok);
}
