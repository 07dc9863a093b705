// A plain `progress` serves the goal that has its thread's name, and so does any thread that names it.
// expect: safe
// expect with TAKES_OVER=false: violation stuck
param TAKES_OVER = true;

fabric { }
host a { mem retired: bool; }

service first on a {
  loop { choose { when (true) { progress; } when (true) { retired = true; return; } } }
}
service second on a {
  await (retired && TAKES_OVER);
  loop { await (retired); progress(first); }
}
