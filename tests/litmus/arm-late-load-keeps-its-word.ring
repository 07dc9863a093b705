// A store passes the load and the store of a copy, but never a load of its own word, whatever the indices.
// expect: safe
// expect with FLAG=1: violation assertion
param FLAG: 0..1 = 0;

fabric { cpu = arm; }

host h { mem word[2]: 0..2; mem copy: 0..2; }

process reader on h {
  var at: 0..1 = any(0, 0);
  copy = word[at];
  at = FLAG;
  word[at] = 1;
  assert(copy == 0);
}

process writer on h {
  await (word[FLAG] == 1);
  word[0] = 2;
}
