// A thread that has two locks publishes its stores by releasing either. A word is safe from old values only if
// its readers and writers have one lock in common.
// expect: safe
// expect with WRITES=1 READS=1: safe
// expect with WRITES=1: violation assertion
param WRITES = 0;
param READS = 0;

fabric { cpu = arm; stores = 4; }

host h { mem data: bool; mem flag: bool; }
lock locks[2] on h;

process writer on h {
  atomic (locks[1 - WRITES]) { }
  atomic (locks[WRITES]) { data = true; store_fence; flag = true; }
}
process reader on h { atomic (locks[READS]) { if (flag) { assert(data); } } }
process third on h { atomic (locks[WRITES]) { assert(data == flag); } }
