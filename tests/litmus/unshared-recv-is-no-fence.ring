// A `recv` that gives its receive back is no fence, even behind a `post_recv`. A later load passes both, and the
// store before them.
// expect with fabric.cpu=tso,arm fabric.late_receives.link=1: violation final
// expect with fabric.cpu=tso,arm fabric.late_receives.link=1 FENCE=true: safe
param FENCE = false;

fabric { }

host tx { }
host rx { mem sleeps: bool; mem work: bool; mem saw_work: bool; mem saw_sleep: bool; }

receives pool on rx: 1 = 0;

qp link: tx <-> rx { receives = pool; }
qp control: tx <-> rx { depth = 1; }

process receiver on rx {
  sleeps = true;
  post_recv(pool);
  recv(control);
  if (FENCE) { mfence; }
  saw_work = work;
}

process waker on rx {
  work = true;
  mfence;
  saw_sleep = sleeps;
}

process sender on tx { send(control, 0); }

final rx.saw_work || rx.saw_sleep;
