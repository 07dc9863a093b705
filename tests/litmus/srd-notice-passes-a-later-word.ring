// A notice does not wait for a word that was accepted after it, even at its own address, and even if that write completes first.
// expect: violation assertion
fabric { }
host tx { }
host rx { mem word: 0..2; mem go: bool; }
qp q: tx <-> rx { transport = srd; }
qp side: tx <-> rx;

process sender on tx {
  var id: 1..2;
  write(q, rx.word, 1, imm = 0, id = 1);
  write(q, rx.word, 2, id = 2);
  poll(q, id);
  if (id == 2) { write(side, rx.go, true); }
}
service receiver on rx { await (go); recv(q); var first: 0..2 = word; assert(word == first); }
