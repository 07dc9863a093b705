// A completion gives back the words of the unsignaled requests before it, but not those of later ones.
// expect: safe
// expect with WORD=2: violation ownership
param WORD = 1;

fabric { ownership = true; }

host tx { mem a[3]: 0..1; }
host rx { mem x[3]: 0..1; }

qp q: tx <-> rx;

process sender on tx {
  write_from(q, rx.x[0], a[0], words = 2, signaled = false);
  send(q, 0);
  write_from(q, rx.x[2], a[2]);
  poll(q);
  a[WORD] = 1;
}
