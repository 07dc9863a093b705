// A store that waits for its value can still run before the thread's later loads. Here `first` passes the
// load of `x`, then `copy` is stored and answered, and only then is `answer` loaded.
// expect: violation assertion
// expect with FENCE=1: safe
param FENCE = 0;

fabric { cpu = arm; }

host h { mem x: bool; mem first: bool; mem copy: bool; mem answer: bool; mem last: bool; }

process asker on h {
  copy = x;
  if (FENCE) { load_fence; }
  first = true;
  if (answer) { last = true; assert(false); }
}

service answerer on h {
  await (first);
  x = true;
  await (copy);
  answer = true;
  await (last);
}
