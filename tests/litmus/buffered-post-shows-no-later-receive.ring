// A post shows its adapter the receives from before it. That holds too if it still waits behind a store when its thread
// receives, which the two assumptions make sure of.
// expect: violation assertion
// expect with POSTS_FIRST=0: safe
param POSTS_FIRST = 1;
fabric { }
host tx { mem near: bool; mem far: bool; mem witnessed: bool; }
host rx { mem x: bool; mem y: bool; }
qp q: tx <-> rx { transport = srd; depth = 1; }
qp beside: tx <-> rx;
qp other: tx <-> rx { path = 1; }

process sender on tx {
  send(q, 1);
  poll(q);
  await (witnessed && near && far);
  send(q, 2);
  assert(poll(q) == OK);
}
process receiver on rx {
  x = true;
  if (!POSTS_FIRST) { recv(q); }
  write(beside, tx.near, true);
  if (POSTS_FIRST) { recv(q); }
  assume(!y);
  write(other, tx.far, true);
}
process witness on rx { y = true; mfence; assume(!x); write(other, tx.witnessed, true); }
