// The reader leaves its loop only by seeing the old value. If the write lands before the step that orders its loads,
// there is none, and the only other way out is cut.
// expect: violation stuck
// expect with BY_NOTICE=1: violation stuck
param BY_NOTICE = false;

fabric { cpu = arm; }

host tx { }
host rx { mem late: bool; }

qp words: tx <-> rx;
qp notices: tx <-> rx;

stream greetings: BY_NOTICE ? 1 : 0;

process writer on tx {
  write(words, rx.late, true);
  if (BY_NOTICE) { send(notices, 1); }
}

process reader on rx {
  if (BY_NOTICE) { deliver(greetings, recv(notices)); } else { load_fence; }
  loop {
    choose {
      when (true) { }
      when (true) { assume(!late); return; }
    }
  }
}
