// Two stores of one word keep their order, and a third store can pass them both.
// expect: violation assertion

fabric { cpu = arm; stores = 3; }

host h { mem data: 0..2; mem flag: 0..1; }

process writer on h {
  data = 1;
  data = 2;
  flag = 1;
}

process reader on h {
  await (flag == 1);
  load_fence;
  assert(data != 0);
}
