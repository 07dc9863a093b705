// One thread serves two lanes, and names a goal for each. A lane that dies counts once the messages are delivered.
// expect: safe
// expect with DIES=true: violation stuck
param DIES = false;
param MESSAGES = 2;

fabric { cpu = sc; }
host h { mem asked[2]: bool; }
stream greetings: MESSAGES;

process greeter on h { for (n in 1..MESSAGES) { deliver(greetings, n); } }

service client[i in 2] on h {
  loop {
    asked[i] = true;
    await (!asked[i]);
    if (DIES && i == 1) { return; }
  }
}

service server on h {
  loop {
    choose {
      when (i in 0..1: asked[i]) { asked[i] = false; progress(lane[i]); }
    }
  }
}
