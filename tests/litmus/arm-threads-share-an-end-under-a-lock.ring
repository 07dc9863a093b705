// What one thread has received under the lock is gone for the next, though each looks before it locks.
// expect: safe
// expect with LOOKS_AGAIN=false: violation stuck
param LOOKS_AGAIN = true;

fabric { cpu = arm; }

host tx { }
host rx { mem stop: bool; mem count: 0..2; }
lock queue on rx;
qp q: tx <-> rx { landing = ordered; }

process sender on tx { send(q, 0); send(q, 0); }

process worker[2] on rx {
  while (!stop) {
    if (has_notice(q)) {
      atomic (queue) {
        if (!LOOKS_AGAIN || has_notice(q)) {
          recv(q);
          count += 1;
          if (count == 2) { stop = true; }
        }
      }
    }
  }
}
