# The dashboard: staying current, and staying up

## Refreshing without getting in the way

The page polls. Replacing a table every 2 s would throw away the keyboard's focus and any selected text, and a new job
at the top would slide another job's Cancel under the cursor. With no build step there is no framework to lean on, so
`patch.js` is 45 lines that update the page in place, with rows keyed by job. A test tabs to a job, submits a newer one,
and presses Enter. Cancel also asks first, and names the job.

I expected 1,000 workers and 100,000 jobs to need care in the browser. They did not: 50 jobs a page, and a map of 1,000
plain links with a table of 20 under it, gave these medians of 5, from navigation to the first frame with data. The
machine had 32 cores and a load average of 76, and all the jobs were in one night.

| page | seconds |
|---|---|
| the night | 0.34 |
| filtered; a page in the middle | 0.36; 0.36 |
| workers | 0.39 |
| a job; its trace's frame | 0.30; 0.33 |

The cost was somewhere else. One refresh of the first page took about 60 ms of CPU on the coordinator that served it (30
for the summary, 19 for the list, 10 for the workers) and 21 ms on the one that schedules. Forty open pages at 2 s would
be 1.2 cores, by arithmetic. So a hidden tab does not poll, and the pause is 30 times the last refresh, from 2 to 10 s.
I did not run forty browsers. Keeping counts for each night in the job index would be the real cure.

## When the coordinator loses its majority

The command-line clients fail over by themselves, and the page could too, with CORS and a wider content security policy.
I did not build that. The addresses that a cluster knows are not always the browser's: through a tunnel to an `up`
cluster, `127.0.0.1:7403` is the user's own machine, and behind a TLS proxy the fallback would be plain HTTP. Either way
the page would send a token somewhere that the user never chose. It keeps what it showed, says since when, opens
finished jobs, and links to the others. The price is one more sign-in.

## Imports without folders

A browser gives a chosen file's name and not its path, so `import "lib/parts.ring"` has to match by name. The danger is
`old/lib.ring` and `new/lib.ring` both resolving to the one `lib.ring` that was chosen: a `safe` for a text that the
user did not mean. So one file may stand for one path only, across the whole form, and the form lists what it matched.

## A report on 100,000 jobs in one night

`ringcheck report` without a manifest took 51 s there. A page of 1,000 results is 2.3 MB and took 0.27 s to serve, so no
tuning of the client would reach 1 s. Reporting from the index alone would be quick, but it holds neither the kind of a
violation nor the caveats, so "what changed" would go wrong quietly. And nobody reads 100,000 rows.

It now reads the newest 1,500 jobs of each night, five usual nights' worth: 0.68 s with no night before. A cut report
must never pass for a whole one, so it says so at the top, adds an error to the JUnit file, claims no variant as gone, and
cannot exit with 0. A manifest bounds its own night, and is always read whole. `--all` lifts the limit.

## A first ring, written after only the tutorial

I wrote a ring with immediates and credits as a newcomer would. Two of its four violations were mistakes in the model,
and both read as protocol bugs. An endless consumer declared as a `process` gave "consumer waits for a notice", after
every message had arrived. Signalled writes that nobody polled gave "the bound depth = 4 blocks it", which invites
raising the bound, and that only moves the hang. Each now gets a sentence of its own in the summary. The violation's
message is unchanged, because saved traces hold it.
