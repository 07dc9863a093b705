# No checked run at full scale

State: open

Found by a reading of the journal and the documents (a model).

A whole night of 300 large variants has never run on 1,000 machines. The one run on 989 machines was a third of it, and its answers were not checked. No run with faults
has had more than 32 machines since 0.1.0. This release was tested only with many processes on one machine.

This is a gap in testing that one machine cannot close, so no test is expected to fail.
