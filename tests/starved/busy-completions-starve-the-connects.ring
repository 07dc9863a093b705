// A server looks for requests to connect only when it finds no message, so one busy peer keeps a newcomer out for ever.
// The fix also looks after every few messages.
// expect: violation starved
// expect with FIXED=1: safe
param FIXED = 0;
param BATCH = 2;

fabric { notices = 2; }

host server { }
host busy { }
host newcomer { }

qp link: busy <-> server;
qp manager: newcomer <-> server;

service flood on busy { loop { send(link, 0); poll(link); } }

service connector on newcomer { loop { send(manager, 0); poll(manager); recv(manager); fair progress; } }

service event_loop on server {
  var streak: 0..BATCH;
  loop {
    if (streak < BATCH && has_notice(link)) {
      recv(link);
      streak += FIXED;
    } else {
      streak = 0;
      if (has_notice(manager)) { recv(manager); send(manager, 0); poll(manager); }
    }
  }
}
