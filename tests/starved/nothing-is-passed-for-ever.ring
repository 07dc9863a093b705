// Later writes and stores can pass the flag, but not for ever. The fabric need never be quiet for that.
//
// expect: safe
// expect with fabric.placement=any: safe
// expect with LOCAL=true fabric.cpu=arm: safe
param LOCAL = false;
fabric { stores = 2; unplaced = 3; depth = 2; }
host tx { mem flag: bool; mem beat: bool; }
host rx { mem flag: bool; mem beat: bool; }
qp q: tx <-> rx;
service sender on tx {
  if (LOCAL) { flag = true; } else { write(q, rx.flag, true); poll(q); }
  loop { if (LOCAL) { beat = true; } else { write(q, rx.beat, true); poll(q); } }
}
service near on tx { if (LOCAL) { loop { await (flag && beat); fair progress; } } }
service far on rx { if (!LOCAL) { loop { await (flag); fair progress; } } }

exempt near when !LOCAL;
exempt far when LOCAL;
