// The sender reuses its buffer on the peer's reply. A packet that is sent again reads the buffer again.
// expect: violation invariant
// expect with POLLED=1: safe
// expect with LOSS=0: safe
param POLLED = 0;
param LOSS = 1;

fabric { loss = LOSS; }
may_abort loss > 0;

host tx { mem page: 0..2 = 1; }
host rx { mem inbox: 0..2; }

qp q: tx <-> rx { transport = srd; }
qp back: tx <-> rx { reliable = true; }

process sender on tx {
  write_from(q, rx.inbox, page);
  if (POLLED) { poll(q); } else { recv(back); }
  page = 2;
}

service receiver on rx { await (inbox == 1); send(back, 0); }
service give_up on tx { await (failed(q)); abort; }

invariant rx.inbox != 2;
