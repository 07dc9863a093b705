# Stretches on real machines

**The question.** With 32 workers on one machine, a proof by stretches gives the count and digest of `check`. Those workers share cores and have no network between them, so that run says nothing of efficiency.
What share of one thread's speed does a long proof keep on 32, 128 and 256 machines of one core, start-up included, and what do lost machines cost it? We start with 32, and add more only if those work.

128 machines left two questions: whether 256 keep 70% on a job of 5e9 states, and what faults cost once the scheduler is among them, and workers find their checkpoints again.
