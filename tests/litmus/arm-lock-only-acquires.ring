// A load behind a lock can run as soon as that lock was last released, and a test can too.
// expect: violation assertion
// expect with RELEASE=AFTER_DATA: safe
// expect with RELEASE=BEFORE_DATA: violation assertion
// expect with RELEASE=OTHER_LOCK: violation assertion
// expect with RELEASE=OWN: safe
// expect with NOTICE=true: violation assertion
// expect with NOTICE=true RELEASE=AFTER_DATA: safe
// expect with NOTICE=true RELEASE=BEFORE_DATA: violation assertion
// expect with NOTICE=true RELEASE=OTHER_LOCK: violation assertion
// expect with NOTICE=true RELEASE=OWN: safe
// expect with fabric.cpu=tso: safe
enum Release { NEVER, AFTER_DATA, BEFORE_DATA, OTHER_LOCK, OWN }
param RELEASE: Release = NEVER;
param NOTICE = false;

fabric { cpu = arm; }

host tx { mem go: bool; }
host rx { mem data: bool; mem arrived: bool; mem ready: bool; }
lock taken on rx;
lock other on rx;
qp q: tx <-> rx { landing = ordered; }

process sender on tx {
  await (go);
  if (NOTICE) { send(q, 0); } else { write(q, rx.data, true); }
  write(q, rx.arrived, true);
}

process helper on rx {
  if (RELEASE == BEFORE_DATA) { atomic (taken) { } store_fence; }
  write(q, tx.go, true);
  await (arrived);
  if (RELEASE == AFTER_DATA) { atomic (taken) { } }
  if (RELEASE == OTHER_LOCK) { atomic (other) { } }
  store_fence;
  ready = true;
}

process reader on rx {
  await (ready);
  if (RELEASE == OWN) { atomic (other) { } }
  atomic (taken) { assert(NOTICE ? has_notice(q) : data); }
}
