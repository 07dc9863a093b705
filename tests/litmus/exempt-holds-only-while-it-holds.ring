// A lane is paused and resumed for ever. It owes nothing during a pause, and its goal again afterwards.
// expect: safe
// expect with RESUMES=false: violation stuck
param RESUMES = true;

fabric { }

host h { mem paused: bool; mem never: bool; }

service lane on h { loop { if (paused) { await (RESUMES ? !paused : never); } progress; } }
service operator on h { loop { paused = !paused; mfence; } }

exempt lane when h.paused;
