// Two senders compete for one pool, and a notice that finds no receive is tried again. One of them may always
// come too late. With a receive for each, and a wait for the answer, both are served.
//
// expect: violation starved
// expect with ANSWERS=true: safe
param ANSWERS = false;
fabric { cpu = sc; depth = 1; }
host client[2] { mem served: bool; }
host server { }
receives pool on server: ANSWERS ? 2 : 1;
qp q[i in 2]: client[i] <-> server { receives = pool; }
service sender[i in 2] on client[i] {
  loop { send(q[i], 1); poll(q[i]); fair progress; if (ANSWERS) { await (served); served = false; } }
}
service taker[i in 2] on server {
  loop { recv(q[i]); post_recv(pool); if (ANSWERS) { write(q[i], client[i].served, true); poll(q[i]); } }
}
