// The writer never waits, and the reader's only other load depends on its first. So it keeps no old values, and
// they meet no bound.
// expect: safe
fabric { cpu = arm; }

host h { mem slot[2]: 0..2; mem index: 0..1; }

service writer on h {
  slot[1] = 1;
  store_fence;
  index = 1;
  mfence;
  loop { slot[1] = 3 - slot[1]; mfence; }
}
service reader on h {
  loop { var i: 0..1 = index; assert(slot[i] >= i); load_fence; progress; }
}
