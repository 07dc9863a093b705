// After a public bug report. Both ends reset and use the same queue pair again, and a packet of the old connection
// reaches the new one. Fix: a fresh queue pair number.
// expect: violation assertion
// expect with FIXED=1: safe
param FIXED = 0;
const OLD = 1;
const NEW = 2;

fabric { }

host tx { }
host rx { }

qp link: tx <-> rx { reuse = FIXED ? fresh : same; }
qp manager: tx <-> rx { path = 1; reliable = true; }

process sender on tx {
  send(link, OLD);
  reset(link);
  send(manager, 0);
  recv(manager);
  send(link, NEW);
}

process receiver on rx {
  recv(manager);
  reset(link);
  send(manager, 0);
  assert(recv(link) == NEW, "a message of the last connection");
}
