// Two rings share nothing but time, and each gives up at a loss.
// expect: safe
fabric { loss = 1; }
may_abort loss > 0;
host tx { }
host rx { }
qp q[2]: tx <-> rx;
timer lease on tx;
timer grace on rx outlasts lease;
timer other_lease on tx;
timer other_grace on rx outlasts other_lease;

fn hold(held: timer, link: qp) {
  start(held);
  send(link, 0);
  if (poll(link) != OK) { abort; }
  await (expired(held));
  stop(held);
}

fn inherit(wait: timer, link: qp) { recv(link); start(wait); await (expired(wait)); }

process holder on tx { hold(lease, q[0]); }
process heir on rx { inherit(grace, q[0]); }
process other_holder on tx { hold(other_lease, q[1]); }
process other_heir on rx { inherit(other_grace, q[1]); }
