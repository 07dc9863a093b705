// A host that restarts still owes its messages.
// expect: violation stuck

fabric { crashes = 1; }

host rx crashes { }

stream messages: 1;

process consumer on rx { deliver(messages, 1); }
recover on rx { }
