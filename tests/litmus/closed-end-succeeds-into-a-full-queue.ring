// The write on `q` can succeed after the `close`, once the `poll` has made room. Before the `close` it would overrun.
// expect: violation overrun
// expect with SIZE=2: safe
param SIZE = 1;

fabric { }
host tx { mem succeeded: bool; }
host rx { mem x: bool; }
completions c on tx: SIZE;
qp p: tx <-> rx { completions = c; }
qp q: tx <-> rx { completions = c; }

process sender on tx {
  write(p, rx.x, true);
  await (has_completion(c));
  write(q, rx.x, true);
  close(q);
  poll(c);
  if (poll(c) == OK) { succeeded = true; }
}
