// A thread that gives up its own work does not hang, even if it could have gone on waiting.
// expect: safe
// expect with GIVES_UP=0: violation stuck
param GIVES_UP = true;

fabric { loss = 1; }

host tx { }
host rx { }

qp q: tx <-> rx;

process caller on tx {
  send(q, 0);
  loop {
    choose {
      when (has_notice(q)) { return; }
      when (true) { }
      when (GIVES_UP && failed(q)) { abort; }
    }
  }
}

service answerer on rx {
  recv(q);
  send(q, 0);
  if (poll(q) != OK) { abort; }
}
