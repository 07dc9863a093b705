// Under `arm` a spinning thread can get old values and old answers, and can put its loads off, but not for ever.
//
// expect with SPIN=WORD,TEST,GUARD,LATE: safe
enum Spin { WORD, TEST, GUARD, LATE }
param SPIN: Spin = WORD;
fabric { cpu = arm; stores = 2; }
host tx { }
host rx { mem flag: bool; mem beat: bool; mem copy: 0..2; }
qp q: tx <-> rx;
process sender on tx { write(q, rx.flag, true, imm = 1); }
service spinner on rx {
  var seen: bool;
  loop {
    if (SPIN == WORD && flag) { fair progress; }
    if (SPIN == TEST) { seen = flag; if (has_notice(q) && seen) { fair progress; } }
    if (SPIN == GUARD) { choose { when (flag && has_notice(q)) { fair progress; } when (flag && copy != 0) { } } }
    if (SPIN == LATE) { seen = flag; copy = 1 + seen; loop { beat = true; } }
  }
}
service reader on rx { if (SPIN == LATE) { loop { await (beat && copy != 0); fair progress; } } }

exempt spinner when SPIN == LATE;
exempt reader when SPIN != LATE;
