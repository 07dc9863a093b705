// Closing a queue pair gives no buffer back. Polling the request's completion does, whatever its status.
// expect: violation ownership
// expect with POLL=1: safe
param POLL = 0;

fabric { ownership = true; }

host tx { mem a: 0..1; }
host rx { mem x: 0..1; }

qp q: tx <-> rx;

process reader on tx {
  read(q, rx.x, a);
  close(q);
  if (POLL) { poll(q); }
  a = 1;
}
