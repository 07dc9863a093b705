// No constant switches a goal off, by whatever way it comes, since a bug can keep it there. Only a line does.
// expect with BY=AN_ARGUMENT,A_RESULT,A_SELECTION,A_CONST: violation stuck
// expect with BY=A_VARIABLE,A_CREDIT_THAT_NEVER_COMES,A_FORGOTTEN_FLAG,A_WAIT,A_SPIN,A_FORGOTTEN_GRANT: violation stuck
// expect with BY=AN_ARGUMENT,A_RESULT,A_SELECTION,A_CONST,A_VARIABLE SAYS=true: safe
// expect with BY=AN_ARGUMENT,A_RESULT,A_SELECTION,A_CONST,A_VARIABLE SAYS=true ON=true: violation stuck
enum By {
  AN_ARGUMENT, A_RESULT, A_SELECTION, A_CONST, A_VARIABLE, A_CREDIT_THAT_NEVER_COMES, A_FORGOTTEN_FLAG, A_WAIT, A_SPIN,
  A_FORGOTTEN_GRANT
}
param BY: By = AN_ARGUMENT;
param ON = false;
param SAYS = false;

fabric { }
host a { mem work: bool; }

fn serve(wanted: bool) { if (wanted && work) { progress(spare); } }
fn has_work(wanted: bool) -> bool { if (!wanted) { return false; } return work; }

service clock on a { loop { mfence; progress; } }

service worker on a {
  const WANTED = ON;
  var wanted: bool = ON;
  var credit: bool;
  var flag: bool;
  var grants: 0..1 = 0;
  loop {
    mfence;
    if (BY == AN_ARGUMENT) { serve(ON); }
    if (BY == A_RESULT) { var found: bool = has_work(ON); if (found) { progress(spare); } }
    if (BY == A_SELECTION && (ON ? work : false)) { progress(spare); }
    if (BY == A_CONST && WANTED && work) { progress(spare); }
    if (BY == A_VARIABLE && wanted && work) { progress(spare); }
    if (ON) { credit = true; }
    if (BY == A_CREDIT_THAT_NEVER_COMES && credit) { progress(spare); }
    if (BY == A_FORGOTTEN_FLAG && flag) { progress(spare); }
    if (BY == A_FORGOTTEN_GRANT) { if (grants == 0) { continue; } progress(spare); }
    if (BY == A_SPIN) { while (!work || !wanted) { } progress(spare); }
    if (BY == A_WAIT) { await (has_work(ON)); progress(spare); }
  }
}

exempt spare when SAYS && !ON;
