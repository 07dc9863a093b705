// A restarted host finds its ends empty and in error, and its locks free. Both ends must reset.
// expect: safe
// expect with RESETS=0: violation assertion
param RESETS = 1;

fabric { crashes = 1; }

host tx { }
host rx crashes { mem x: 0..1; }

qp q: tx <-> rx { reuse = fresh; }

service client on tx {
  send(q, 1);
  while (poll(q) == OK) { flush(q); }
  if (RESETS) { reset(q); }
}

process server on rx { atomic { flush(q); } }

recover on rx {
  atomic { assert(failed(q) && !has_notice(q) && !has_completion(q)); }
  reset(q);
  flush(q);
  if (poll(q) == OK) { cover("reconnected"); } else { assert(RESETS); }
}
