// A `post_recv` waits in the store buffer, so a send that starts after the next load can still miss it.
// expect with fabric.late_receives.q=1: violation invariant
// expect with fabric.late_receives.q=1 FENCE=1: safe
// expect with fabric.late_receives.q=1 fabric.cpu=sc: safe
param FENCE = 0;
param SRD = 0;

fabric { }

host tx { mem refused: bool; }
host rx { mem sending: bool; mem in_time: bool; }

receives pool on rx: 1 = 0;
qp q: tx <-> rx { receives = pool; rnr = fail; transport = SRD ? srd : rc; }
qp side: tx <-> rx;

process sender on tx {
  write(side, rx.sending, true, signaled = false);
  flush(side);
  poll(side);
  send(q, 0);
  refused = poll(q) != OK;
}

process receiver on rx {
  post_recv(pool);
  if (FENCE) { mfence; }
  in_time = !sending;
}

invariant !(rx.in_time && tx.refused);
