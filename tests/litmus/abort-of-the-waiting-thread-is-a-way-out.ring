// A process that could go on waiting hangs, as a service does, unless its `abort` is fair.
// expect: violation stuck
// expect with FAIR=true: safe
// expect with IDLES=false: safe
// expect with FAIR=true GIVES_UP=0: violation stuck
param GIVES_UP = true;
param IDLES = true;
param FAIR = false;

fabric { loss = 1; }
may_abort loss > 0;

host tx { }
host rx { }

qp q: tx <-> rx;

process caller on tx {
  send(q, 0);
  loop {
    choose {
      when (has_notice(q)) { return; }
      when (IDLES) { }
      when (GIVES_UP && failed(q)) { if (FAIR) { fair abort; } abort; }
    }
  }
}

service answerer on rx {
  recv(q);
  send(q, 0);
  if (poll(q) != OK) { abort; }
}
