// A `close` waits only for the stores before it. A load still passes one that comes after it.
// expect with BEFORE=true: safe
// expect with BEFORE=false: violation final
param BEFORE = true;

fabric { }

host a { mem x: bool; mem y: bool; mem saw_x: bool; mem saw_y: bool; }
host b { }

qp link: a <-> b;

process left on a {
  if (BEFORE) { x = true; }
  close(link);
  if (!BEFORE) { x = true; }
  saw_y = y;
}

process right on a {
  y = true;
  mfence;
  saw_x = x;
}

final a.saw_x || a.saw_y;
