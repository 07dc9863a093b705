// A reset drops an atomic that was accepted, so its requester times out without a fault. Nobody looks at that end, but
// its error then makes the peer's second write time out too.
// expect: violation assertion
fabric { }

host a { mem old: 0..1; mem w: 0..2; }
host b { mem go: 0..1; mem n: mod 2; }

qp link: a <-> b;
qp side: a <-> b;

process requester on a {
  reset(link);
  fetch_add(link, b.n, 1, old);
  write(side, b.go, 1);
}

process responder on b {
  await (go == 1);
  reset(link);
  write(link, a.w, 1);
  if (poll(link) == OK) {
    write(link, a.w, 2);
    if (poll(link) != OK) { assert(go == 0); }
  }
}
