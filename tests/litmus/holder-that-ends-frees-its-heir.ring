// The leader lets go of its lease by ending, which is a way out for its heir's goal.
// expect: safe
fabric { }
host old { mem halt: bool; mem retired: bool; }
host new { mem halt: bool; }
qp q: old <-> new;
timer lease on old;
timer grace on new outlasts lease;

service leader on old {
  start(lease); send(q, 0); poll(q);
  loop { choose { when (!halt) { progress; } when (expired(lease)) { retired = true; progress; return; } } }
}
service heir on new {
  recv(q); start(grace); await (expired(grace));
  loop { await (!halt); progress; }
}

exempt leader when old.retired;
