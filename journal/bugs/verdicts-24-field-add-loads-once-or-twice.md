# `word.field += E` loaded the word once or twice

State: fixed

Found by a tester with a checker of its own (a model). `window.credits += recv(link)` was a violation, and the same with a routine around
the `recv` was `safe`.

The word was loaded again only if the right side could set a variable. Now it always is, as the manual reads: one load for the use of the
field, and one for setting it. Traces of fabrics 1 to 3 keep the old steps.

Cost: one more load in such a statement. No example has one. Test: `Records.LoadAWordAgainToSetAFieldWhateverIsAdded`.
