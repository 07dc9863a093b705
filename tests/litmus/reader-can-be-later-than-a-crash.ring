// At first the reader has only one open arm. A crash opens the other.
// expect: violation assertion
// expect with fabric.crashes=0: safe
fabric { crashes = 1; }
host tx crashes { mem go: bool; }
host rx { mem x: bool; }
qp q: tx <-> rx;
stream messages: 1;

service writer on tx { await (go); write(q, rx.x, true); }

process reader on rx {
  choose {
    when (!x) { deliver(messages, 1); }
    when (suspects(tx)) { assert(false); }
  }
}
