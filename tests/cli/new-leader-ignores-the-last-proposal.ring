// A leader commits a change of membership that one member has echoed, and crashes. Its successor installs a change of its
// own for the same view. In the fix it first hears from the other survivor, and adopts what either has echoed.
// It has too many literal states to lie in tests/field-bugs.
// expect: violation invariant
// expect with FIXED=1: safe
param FIXED = 0;
enum Change { none, old_leaders, new_leaders }

fabric { crashes = 1; cpu = sc; signaled = false; }

host leader crashes { }
host member[2] { mem view: Change; }

qp down[i in 2]: leader <-> member[i];
qp across: member[0] <-> member[1];

stream installs[2]: 1;

service first_leader on leader {
  fn tell_all() { send(down[0], 0); send(down[1], 0); }  // First to propose, and then to commit.
  tell_all();
  await (has_notice(down[0]) || has_notice(down[1]));
  tell_all();
}

service follower[me in 2] on member[me] {
  var echoed: bool;
  fn install(change: Change) { if (view == none) { view = change; deliver(installs[me], 1); } }
  loop {
    choose {
      when (has_notice(down[me])) {
        recv(down[me]);
        if (echoed) { install(old_leaders); } else { echoed = true; send(down[me], 0); }
      }
      when (suspects(leader)) { break; }
    }
  }
  if (me == 1) { send(across, echoed); install(recv(across)); return; }
  if (FIXED && recv(across)) { echoed = true; }
  install(echoed ? old_leaders : new_leaders);
  send(across, view);
}

invariant member[0].view == none || member[1].view == none || member[0].view == member[1].view;
