// A poller finds its queue empty, arms it and sleeps. A notice that came just before the arming gives no event, so it lies
// there. The fix looks once more between the arming and the sleep.
// expect: violation stuck
// expect with FIXED=1: safe
param FIXED = 0;
param MESSAGES = 2;

fabric { }

host client { }
host server { }

qp link: client <-> server;

stream calls: MESSAGES;

process caller on client { for (n in 1..MESSAGES) { send(link, n); poll(link); } }

service poller on server {
  fn serve() { while (has_notice(link)) { deliver(calls, recv(link)); } }
  loop {
    serve();
    arm(link, notices);
    if (FIXED) { serve(); }
    get_event(link, notices);
  }
}
