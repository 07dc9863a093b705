// Two threads step back for each other for ever, unless one of them insists. Progress is always within reach.
//
// expect: violation starved
// expect with INSISTS=true: safe
param INSISTS = false;
fabric { cpu = sc; }
host h { mem wants[2]: bool; }
service polite[i in 2] on h {
  loop {
    if (INSISTS && i == 1) { await (!wants[0]); }
    wants[i] = true;
    if (INSISTS && i == 0) { await (!wants[1]); fair progress(anyone); } else if (!wants[1 - i]) { fair progress(anyone); }
    wants[i] = false;
  }
}
