// No thread of tx loads `got`, but the peer reads it back. So the last read conflicts with the store to `x`,
// though the read of the same word before it has a dead result.
// expect with VALUE=1,2: violation assertion
param VALUE: 1..2 = 1;

fabric { loss = 1; }
host tx { mem got: 0..2; mem unread: 0..2; }
host rx { mem x: 0..2 = 1; mem back: 0..2; }
qp q: tx <-> rx;
qp control: tx <-> rx { reliable = true; }

process reader on tx { read(q, rx.x, unread); flush(q); read(q, rx.x, got); }
process owner on rx { x = 2; mfence; read(control, tx.got, back); poll(control); assert(back != VALUE); }
