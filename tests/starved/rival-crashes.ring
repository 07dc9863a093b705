// A goal that is exempt after a crash is owed no more turns.
//
// expect: safe
fabric { crashes = 1; }
host mortal crashes { mem x: bool; }
host other { mem x: bool; }
service one on mortal { loop { x = !x; mfence; fair progress; } }
service two on other { loop { x = !x; mfence; fair progress; } }

exempt one when crashed(mortal);
