// The two words agree whenever the fabric is quiet. As under a sequence lock, the reader may never see that.
//
// expect: violation starved
fabric { }
host tx { }
host rx { mem word[2]: bool; }
qp q: tx <-> rx;
service writer on tx { var v: bool; loop { v = !v; write(q, rx.word[0], {v, v}); flush(q); poll(q); poll(q); } }
service reader on rx { loop { await (word[0] == word[1]); fair progress; } }
