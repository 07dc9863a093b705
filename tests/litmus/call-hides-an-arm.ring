// An `arm` waits behind the store in which an earlier call ends. So another thread can find a newer notice and no event.
// expect: violation final
// expect with FENCE=true: safe
param FENCE = false;

fabric { }
host a { mem armed_first: bool; mem no_event: bool; }
host b { }
qp own: a <-> b;
qp news: a <-> b;

process sleeper on a {
  flush(own);
  if (FENCE) { mfence; }
  arm(news, notices);
  armed_first = !has_notice(news);
}
process watcher on a { await (has_notice(news)); no_event = !has_event(news, notices); }
process peer on b { send(news, 0); }

final !(a.armed_first && a.no_event);
