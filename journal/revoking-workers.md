# Revoking one worker

## The problem

All workers shared `worker.key`, results did not say who had searched them, and a `safe` was reused for ever. After finding a machine with bad memory, an operator could neither shut it out nor
tell which verdicts to doubt. A machine image had to stay as simple as it was.

## What an identity is

| option | why not, or why |
|---|---|
| The name alone | A renamed machine comes back, and any worker can put its work under another's name. |
| A key in the worker's folder alone | A worker's disk may be lost at any time, and the bad machine then returns as a stranger. |
| A certificate for each worker, signed with `worker.key` | It proves no more than the next row, since the image must be able to sign. It changes the handshake, so a 0.4.0 coordinator would call an upgraded worker's key wrong. |
| **The name, and the hash of a secret that the worker sends** | Only coordinators see the secret, over a link on which they have proved themselves. Either half bars the worker. |

The manual's own steps start a worker on the machine from which the image is made, so its folder is in every copy. Revoking one copy would have barred the fleet. The secret is therefore mixed with the machine's id, its host name and the folder's path.

An id is revoked for good, and only a name can be let in again. So an `--undo` that is held up on its way cannot bring a void result back, and needs no serial as a drain does.

None of this stops whoever holds `worker.key`. They can make any number of identities, and the links between workers check only that key. Certificates on those links would name a liar who has not joined the group, but one that joins can lie as well, so I left them.

## Who is in a verdict

The hard case is a worker that left the job under a scheduler that then died. Its states live on in the others.

- **The names travel with the data.** Each assignment carries the list, and each worker writes it beside its logs before any checkpoint. I did not build it: it doubles the size of an assignment, and needs an order between two files on every disk.
- **Write every assignment first.** That is one write for each job of a sweep, before it can start.
- **Write first only when work can pass between workers.** Chosen. The members compile during the write, and only the assignment waits.

With the wait taken out (the planted bug `group-starts-unnamed`), 116 of 1,000 simulated nights have a result that leaves a worker out.

A note used to be a mere hint, which the store may fail to read. Each assignment now says how many names are saved, and a scheduler that knows of fewer begins the job again. Members that have restarted cannot say so, and their logs are deleted unless the note names them.

## What voiding is

A mark on the old job and a new job beside it would have needed a rule in every reader: reports, lists, counts, the dashboard and `wait`. Making the same job unfinished again needs none, since none of them passes
on an unfinished job. The price is that a finished job can change, so the dashboard keeps asking about a `safe`.

The rule is in the fold of the job log, and not in the writer. A `safe` that is saved just after the revocation is then void by the same lines as one from last year.

A year of nights can hold hundreds of jobs that reuse one search. They wait for that job's new verdict, so a revocation costs each search once. Jobs that run again take no place in the queue's limit, or a
revocation could keep a night from being submitted.

My first plan kept a job's logs and only dropped the revoked member. But its states are in the others' tables, so the job must begin again, under an identity that old logs and unsent results do not have.

## A worker's name as a user's

The script of the bug gives the worker's name to `/revoke` as `{"user": NAME}`. At first that succeeded and did nothing, and the script had to change. An operator would fall into the same trap. A user and a worker may share a name, and tokens are not listed anywhere.

| option | why not, or why |
|---|---|
| Refuse a worker's name | Any worker could keep a user's tokens alive by taking their name. |
| Revoke the tokens, and add a note | A script sees success, and the verdicts stand. |
| Always revoke both | `token ci --revoke` would void a year of results of the worker `ci`. |
| **Both, unless that user has a job** | Chosen. A wrong guess costs searches and a new folder, and never a verdict. The answer and the command say what was done. |

The tokens go first, and need no scheduler. While there is none, a worker with no results is not recognised.
