# Waits behind a credit

`compare_futures` demands that pulled steps can rest at each place where small steps can. Two of 600 mutants of the night's protocols failed that once proofs placed credits early: seeds 85 and 427 of `--protocols --pulled`.

In seed 85, `unplaced` is 1, and a `poll` waits only because an earlier credit is unplaced. A proof has placed that credit, so its thread never rests there. No thread or property can tell, and with more room the engines agreed.

So a proof with early credits need not rest at an eager step on a queue pair that gives credits and has something unplaced. Every other search is held to what it was, and so are a proof's violations and hangs.
`tests/litmus/credit-holds-up-the-next-acknowledgement.ring` fails the old comparison.

The first change left such states out on both sides, and failed 21 of about 800 further mutants. A proof may store only the state in which the word is unplaced, and that state stood for those behind it. So such a rest is now allowed, but not demanded.

`compare_proof` demanded that a proof name the same bounds as the search by levels, apart from `unplaced`. With credits it may leave any bound unnamed, and must then be safe, with the same coverage, with more room there.
At first that change dropped the whole check, which also compares the faults that fired, missed receives and strays. A reader (a model) put those back, and 1,200 seeds of `--credits` and 100 of `--protocols` passed.
