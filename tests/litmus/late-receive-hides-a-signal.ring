// An `arm` waits behind the store of a `post_recv`, or of a `recv` whose receive a notice could miss. A later test passes
// both, so another thread can find a newer notice and no event.
// expect with fabric.late_receives.inbox=1: violation final
// expect with fabric.late_receives.inbox=1 FENCE=true: safe
// expect with POOL=false fabric.late_receives.orders=1: violation final
// expect with POOL=false fabric.late_receives.orders=1 FENCE=true: safe
param POOL = true;
param FENCE = false;

fabric { }

host near { mem armed_first: bool; mem no_event: bool; }
host far { }

receives buffers on near: 2 = 1;

qp inbox: near <-> far { receives = buffers; }
qp orders: near <-> far { notices = 2; rnr = fail; }
qp news: near <-> far;

process sleeper on near {
  if (POOL) { post_recv(buffers); } else { recv(orders); }
  arm(news, notices);
  if (FENCE) { mfence; }
  armed_first = !has_notice(news);
}

process watcher on near { await (has_notice(news)); no_event = !has_event(news, notices); }

process boss on far { send(orders, 0); send(news, 0); }

final !(near.armed_first && near.no_event);
