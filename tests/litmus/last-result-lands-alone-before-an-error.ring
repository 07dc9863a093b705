// An error cuts off four requests. Only under `placement = any` can the last result have landed without the first.
// expect with RELAXED=true: violation assertion
// expect with RELAXED=false: safe
param RELAXED = true;

fabric { loss = 1; }
host tx { mem first: bool; mem last: bool; mem unread: bool; }
host rx { mem x: bool = true; mem y: bool; }
qp q: tx <-> rx { placement = RELAXED ? any : message; }

process reader on tx {
  read(q, rx.x, first); read(q, rx.y, unread); flush(q); read(q, rx.y, last);
  if (poll(q) != OK) { assert(first || !last); }
}
process owner on rx { y = true; }
