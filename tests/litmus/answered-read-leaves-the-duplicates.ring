// A responder that has not reset can answer a repeated read from what it has saved, and still discard the next write.
// expect: violation final
// expect with RESET=0: safe
param RESET = 1;
fabric { cpu = sc; }

host tx { mem copy: bool; mem sure: bool; }
host rx { mem head: bool; mem first: bool; mem second: bool; }

qp q: tx <-> rx;

process sender on tx {
  read(q, rx.head, copy);
  write(q, rx.first, true);
  poll(q);
  poll(q);
  if (RESET) { reset(q); }
  read(q, rx.head, copy);
  if (poll(q) == OK) {
    write(q, rx.second, true);
    sure = poll(q) == OK;
  }
}

final !tx.sure || rx.second;
