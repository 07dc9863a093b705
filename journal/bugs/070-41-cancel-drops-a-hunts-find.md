# A cancel dropped a find that was being shrunk

State: fixed

- **Found by** a tester who checked a record of requests (a model).
- **How it showed.** A job that was cancelled in its hunt ended `incomplete`, though its first run had failed.
- **Cause.** A hunt told nobody of a find until it was shrunk. The runs beside a search did the same for their first half second, and a find beside a proof never counted as one.
- **Fix.** A hunt's leader reports a failing seed at once, and one that is cut short gives the path that it has. The runs beside a search hand over their find at once.
- **Cost.** A cancel waits for the shrinking, about a second. A trace that a stop leaves can be long.
- **Test.** `RunsMember.AFindIsToldAndKeptWhileItIsShrunk`, `Hunt.AFindIsAtHandBeforeItIsNews`.
