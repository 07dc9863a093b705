// Clients share a lock in a server's memory. With compare-and-swap, one can win for ever while another keeps
// trying. Tickets serve them in turn, since an adapter gives each queue pair's atomics a turn.
//
// expect: safe
// expect with fabric.atomics=ordered: safe
// expect with fabric.cpu=arm: safe
// expect with BARGE=true: violation starved
// expect with BARGE=true fabric.cpu=arm: violation starved
// expect with BARGE=true CLIENTS=1: safe
// expect with BARGE=true GOAL=ANYONE: safe
// expect with BARGE=true GOAL=NOT_FAIR: safe
enum Goal { EACH, ANYONE, NOT_FAIR }
param GOAL: Goal = EACH;
param BARGE = false;
param CLIENTS = 2;
fabric { }
host server { mem held: 0..1; mem next: mod 3; mem serving: mod 3; }
host client[CLIENTS] { mem old: 0..2; mem now: 0..2; }
qp q[i in CLIENTS]: client[i] <-> server;

service worker[i in CLIENTS] on client[i] {
  fn work() {
    if (GOAL == EACH) { fair progress; } else if (GOAL == ANYONE) { fair progress(anyone); } else { progress; }
  }
  loop {
    if (BARGE) {
      loop {
        compare_swap(q[i], server.held, 0, 1, old); poll(q[i]); load_fence;
        if (old == 0) { break; }
      }
      work();
      compare_swap(q[i], server.held, 1, 0, old); poll(q[i]);
    } else {
      fetch_add(q[i], server.next, 1, old); poll(q[i]); load_fence;
      loop {
        read(q[i], server.serving, now); poll(q[i]); load_fence;
        if (now == old) { break; }
      }
      work();
      fetch_add(q[i], server.serving, 1, old); poll(q[i]);
    }
  }
}

exempt anyone when GOAL != ANYONE;
exempt worker when GOAL == ANYONE;
