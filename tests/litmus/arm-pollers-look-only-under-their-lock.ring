// While a thread waits for the lock, the answer turns more often than it could keep. None of those counts.
// expect: safe
// expect with NESTED=true MESSAGES=1: safe
// expect with CLEANS_UP=true: safe
// expect with OWN_LOCKS=true MESSAGES=1: violation stuck
param NESTED = false;
param CLEANS_UP = false;
param OWN_LOCKS = false;
param MESSAGES = 4;

fabric { cpu = arm; }

host tx { }
host rx { mem count: 0..MESSAGES; mem stop: bool; }
lock locks[2] on rx;
qp q: tx <-> rx;

process sender on tx { for (n in 1..MESSAGES) { send(q, 0); poll(q); } }

process worker[i in 2] on rx {
  fn look() {
    if (has_notice(q)) {
      recv(q);
      count += 1;
      if (count == MESSAGES) { store_fence; stop = true; }
    }
  }
  while (!stop) {
    atomic (locks[OWN_LOCKS ? i : 0]) {
      if (NESTED) { atomic { look(); } } else { look(); }
    }
  }
  if (CLEANS_UP && i == 0) { load_fence; while (has_notice(q)) { recv(q); } }
}
