# The real night

## The question for 128 machines

Is the eighth of this night as hard for 0.6.0 as a night of unseen wide jobs, which is to say over 10 µs of a worker for each state, and where does its time go?
One machine cannot tell: the losses are in groups of dozens, and the eighth is 16 hours of one core.
