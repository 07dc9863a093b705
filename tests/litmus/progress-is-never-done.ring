// With `progress`, a variant is not done when its processes end and its messages are delivered. A statement that a
// constant switches off still counts as one, and `progress` is still a name.
// expect: violation stuck
// expect with MARK=1: safe
param MARK = false;

fabric { }

host h { mem go: bool; }

stream messages: 1;

process starter on h {
  var progress: bool = true;
  progress = progress;
  go = progress;
  deliver(messages, 1);
}

service worker on h {
  loop {
    await (go);
    if (MARK) { progress; }
  }
}
