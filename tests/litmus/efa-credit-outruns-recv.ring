// Without a pool, `recv` posts its receive again. On EFA a credit by another adapter can outrun that too.
// expect with PATH=0: safe
// expect with PATH=1: violation assertion
param PATH = 1;

fabric { }

host tx { mem credit: bool; }
host rx { }

qp link: tx <-> rx { transport = srd; depth = 1; }
qp credits: tx <-> rx { path = PATH; }
qp spare: tx <-> rx { path = 1; }

process receiver on rx {
  recv(link);
  write(credits, tx.credit, true);
}

process sender on tx {
  send(link, 0);
  poll(link);
  await (credit);
  send(link, 1);
  assert(poll(link) == OK);
}
