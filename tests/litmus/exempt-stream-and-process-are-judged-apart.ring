// A transfer can be called off. Until then its next message and its sender's end must each stay within reach, though
// the call, which ends other processes, is always still to come.
// expect: safe
// expect with fabric.cpu=sc,arm: safe
// expect with BUG=DROPS_A_MESSAGE,SENDER_WAITS: violation stuck
// expect with BUG=DROPS_A_MESSAGE,SENDER_WAITS fabric.cpu=sc: violation stuck
// expect with BUG=FORGETS_THE_FINAL: violation final
enum Bug { NONE, DROPS_A_MESSAGE, SENDER_WAITS, FORGETS_THE_FINAL }
param BUG: Bug = NONE;

fabric { depth = 2; notices = 2; }

host tx { mem off: bool; mem never: bool; mem sent: bool; }
host rx { }

qp link: tx <-> rx;

stream messages: 2;

process sender on tx {
  for (n in 1..2) {
    if (off) { await (never); }
    if (BUG != DROPS_A_MESSAGE || n == 1) { send(link, n); poll(link); }
  }
  if (BUG == SENDER_WAITS) { await (never); }
  sent = true;
}
service receiver on rx { loop { deliver(messages, recv(link)); } }
process caller on tx { off = true; }

exempt messages when tx.off;
exempt sender when tx.off;

final tx.sent || BUG != FORGETS_THE_FINAL;
