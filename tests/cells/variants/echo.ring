// Each request gets one reply, and at most WINDOW are open. So neither stream can get far ahead.
param MESSAGES = 120;
param WINDOW = 3;

fabric { }
host client { }
host server { }
qp conn: client <-> server { signaled = true; depth = WINDOW; }
stream requests: MESSAGES;
stream replies: MESSAGES;

process caller on client {
  var sent: 0..MESSAGES;
  var answered: 0..MESSAGES;
  while (answered < MESSAGES) {
    choose {
      when (sent < MESSAGES && sent - answered < WINDOW) {
        sent += 1;
        send(conn, sent);
        poll(conn);
      }
      when (has_notice(conn)) {
        deliver(replies, recv(conn));
        answered += 1;
      }
    }
  }
}

service responder on server {
  loop {
    var request: 0..MESSAGES = recv(conn);
    deliver(requests, request);
    send(conn, request);
    poll(conn);
  }
}
