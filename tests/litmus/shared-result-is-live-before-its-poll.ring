// A result lands in an array that the peer writes too, and the thread rests before it polls. The word is not dead then,
// though the thread's other result, in a private word, is followed up to its `poll`.
// expect with PEER_WRITES=false,true: violation assertion
// expect with COUNT=0: safe
param PEER_WRITES = true;
param COUNT = 1;

fabric { loss = 1; }
host tx { mem old: 0..1; mem mail[2]: 0..1; mem note: bool; mem busy: bool; }
host rx { mem count: 0..1; }
qp q: tx <-> rx;

process asker on tx {
  fetch_add(q, rx.count, COUNT, old);
  if (poll(q) != OK || old != 0) { return; }
  read(q, rx.count, mail[0]);
  await (has_completion(q) && !busy);
  if (poll(q) == OK) { assert(mail[0] == 0); }
}
service peer on rx { if (PEER_WRITES) { write(q, tx.mail[1], 1); } else { write(q, tx.note, true); } }
service other on tx { busy = true; busy = false; }
