# A `safe` could outlive the revocation of its worker

State: fixed

**Found by** a tester (a model), by reading. There were three ways.

| how | fix | test |
|---|---|---|
| A job's note was lost, and all its members restarted. Their logs were used, with the states of a worker that had left before and that nothing named. | The logs of a worker that the note does not name are deleted. A job on one worker loses its logs so only if it never had a note. | `Revoking.MembersThatRestartKeepTheirLogsOnlyIfTheNoteNamesThem` |
| The entry with a `safe` was lost on all disks. Jobs that had reused it then named nobody, stayed `safe` and were reused in turn. | Any revocation voids such a job, and it runs itself. | `Voiding.AnyRevocationVoidsAReusedSafeWhoseSourceIsLost` |
| The operator gave the worker's name as `user`, and was told of success. | [That revokes the worker too](../revoking-workers.md#a-workers-name-as-a-users). | `test_a_name_given_as_a_user_revokes_its_worker_unless_that_user_has_jobs` |
