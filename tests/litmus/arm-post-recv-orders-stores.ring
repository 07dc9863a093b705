// A `post_recv` has a barrier before its doorbell, so no later store passes an earlier one.
// expect: safe
// expect with POST=0: violation assertion
param POST = 1;
fabric { cpu = arm; }

host tx { }
host rx { mem data: bool; mem flag: bool; }

receives pool on rx: 1 = 0;
qp q: tx <-> rx { receives = pool; }

process writer on rx {
  data = true;
  if (POST) { post_recv(pool); }
  flag = true;
}

process reader on rx {
  await (flag);
  load_fence;
  assert(data);
}
