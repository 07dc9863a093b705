// A word is set up outside its lock, and then changes for ever under it. A thread that will load it only under the
// lock has no use for its earlier values, so they meet no bound.
// expect: safe
fabric { cpu = arm; }

host h { mem count: mod 4; mem copy: mod 4; }

service writer on h {
  count = 1;
  copy = 1;
  atomic { }
  loop { atomic { count += 1; copy += 1; } }
}
service reader on h {
  loop { atomic { assert(count <= 1 || count == copy); } progress; }
}
