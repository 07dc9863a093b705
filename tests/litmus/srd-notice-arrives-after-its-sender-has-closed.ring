// A send has no words, so its notice is all that is left of it. That can still arrive once its sender is in error.
// expect: violation assertion
fabric { }

host tx { }
host rx { }

qp q: tx <-> rx { transport = srd; }
qp control: tx <-> rx { path = 1; reliable = true; }

process sender on tx {
  send(q, 1);
  close(q);
  send(control, 0);
}

service receiver on rx {
  recv(control);
  settle(q);
  if (!has_notice(q)) {
    recv(q);
    assert(false, "it came late");
  }
}
