// While a process or a message is owed, `progress` is no way out, and neither is the freedom to give it up.
// expect: violation stuck
// expect with OWED=MESSAGE: violation stuck
// expect with MUST_ABORT=true: safe
// expect with OWED=MESSAGE MUST_ABORT=true: safe
// expect with OWED=NOTHING: safe
enum Owed { END, MESSAGE, NOTHING }
param OWED: Owed = END;
param MUST_ABORT = false;

fabric { link_failures = 1; }
host tx { mem never: bool; }
host rx { }
qp link: tx <-> rx { depth = 1; }
stream out: 1;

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
      when (!failed(link) || OWED != NOTHING && !MUST_ABORT) { progress; }
      when (!MUST_ABORT) { }
      when (failed(link)) { abort; }
    }
  }
}
