// While a process or a message is owed, `progress` is no way out, and neither is the freedom to give it up.
// expect with SAYS=false,true: violation stuck
// expect with OWED=MESSAGE SAYS=false,true: violation stuck
// expect with MUST_ABORT=true: safe
// expect with OWED=MESSAGE MUST_ABORT=true: safe
// expect with OWED=NOTHING: violation stuck
// expect with OWED=NOTHING SAYS=true: safe
enum Owed { END, MESSAGE, NOTHING }
param OWED: Owed = END;
param MUST_ABORT = false;
param SAYS = false;

fabric { link_failures = 1; }
may_abort link_failures > 0;
host tx { mem never: bool; }
host rx { }
qp link: tx <-> rx { depth = 1; }
stream out: 1;

fn give_up() { if (SAYS) { abort for work; } abort; }

process sender on tx {
  flush(link);
  if (poll(link) != OK) {
    if (OWED == END) { await (never); }
    if (OWED == MESSAGE) { return; }
  }
  deliver(out, 1);
}

// With nothing else owed, only its own `abort` is left to it after the fault.
service live on tx {
  loop {
    choose {
      when (!failed(link) || OWED != NOTHING && !MUST_ABORT) { progress(work); }
      when (!MUST_ABORT) { }
      when (failed(link)) { give_up(); }
    }
  }
}
