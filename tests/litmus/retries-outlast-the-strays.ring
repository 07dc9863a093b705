// A copy can make the responder discard the new write, and an old acknowledgement can complete it. So the sender
// believes only the receiver's own answer, and writes again whenever its timer runs out.
// expect with fabric.copies.q=8: safe
// expect with fabric.copies.q=8 RETRIES=0: violation stuck
param RETRIES = 1;

fabric { cpu = sc; }

host tx { mem ready: bool; mem answered: bool; }
host rx { mem asked: bool; mem x: bool; mem y: bool; }

qp q: tx <-> rx;
qp side: tx <-> rx;

process sender on tx {
  write(q, rx.x, true);
  poll(q);
  reset(q);
  write(side, rx.asked, true);
  await (ready);
  while (!answered) {
    write(q, rx.y, true);
    poll(q);
    if (!RETRIES) { break; }
    await (quiet());
  }
}

process receiver on rx { await (asked); reset(q); write(side, tx.ready, true); await (y); write(side, tx.answered, true); }
