// A delivery and the record of it are two steps. In one order a restart repeats the message, and in the other it loses it.
// expect: violation duplicate
// expect with RECORD_FIRST=1: violation stuck
// expect with fabric.crashes=0: safe
param RECORD_FIRST = 0;

fabric { crashes = 1; }

host rx crashes { mem taken: bool persistent; }

stream messages: 1;

fn take() {
  if (taken) { return; }
  if (!RECORD_FIRST) { deliver(messages, 1); }
  taken = true;
  persist(taken);
  if (RECORD_FIRST) { deliver(messages, 1); }
}

process consumer on rx { take(); }
recover on rx { take(); }
