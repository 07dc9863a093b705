// On Arm the flag can become visible before the data, unless a store_fence or a post stands between them.
// expect: violation assertion
// expect with BETWEEN=FENCE: safe
// expect with BETWEEN=POST: safe
enum Between { NOTHING, FENCE, POST }
param BETWEEN: Between = NOTHING;

fabric { cpu = arm; }

host h { mem data: 0..1; mem flag: 0..1; }
host other { }

qp q: h <-> other;

process writer on h {
  data = 1;
  if (BETWEEN == FENCE) { store_fence; }
  if (BETWEEN == POST) { send(q, 0); }
  flag = 1;
}

process reader on h {
  await (flag == 1);
  load_fence;
  assert(data == 1);
}
