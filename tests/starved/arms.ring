// A thread tries every arm while it stays in a `choose`, but may always prefer one open arm to another. So an
// event loop must take turns by itself.
//
// expect with OTHER=CLOSED,HALF_OPEN,IN_TURN: safe
// expect with OTHER=OPEN: violation starved
enum Other { CLOSED, HALF_OPEN, OPEN, IN_TURN }
param OTHER: Other = CLOSED;
fabric { }
host h { mem yes: bool = true; mem no: bool; }
service events on h {
  var turn: bool;
  loop {
    choose {
      when (OTHER == CLOSED ? no : OTHER == HALF_OPEN ? yes && no : OTHER == OPEN ? yes : turn && yes) { turn = false; }
      when (yes && !no) { turn = true; fair progress; }
    }
  }
}
