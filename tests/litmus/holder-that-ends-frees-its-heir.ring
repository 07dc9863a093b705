// The leader lets go of its lease by ending. That is no way out for its own goal, but it is for its heir's.
// expect: safe
fabric { }
host old { mem halt: bool; }
host new { mem halt: bool; }
qp q: old <-> new;
timer lease on old;
timer grace on new outlasts lease;

service leader on old {
  start(lease); send(q, 0); poll(q);
  loop { choose { when (!halt) { progress; } when (expired(lease)) { return; } } }
}
service heir on new {
  recv(q); start(grace); await (expired(grace));
  loop { await (!halt); progress; }
}
