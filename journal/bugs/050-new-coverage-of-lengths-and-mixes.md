# Coverage of short lengths and of mixes broke a result

State: fixed

Found by a tester of the rules (a model), the first by random variants.

| how it showed | cause | fix | test |
|---|---|---|---|
| An internal error, with status 4, in place of `incomplete` under `-D N=any`. | After the last resort a result has no coverage, but the points of short lengths were added to it. | They are added only to a result that has one. | `test_code_of_a_short_length_does_not_break_an_undecided_result` |
| A caveat said that a default `depth` made a step wait, though every size was searched. | A short length's wait was cleared only if the forms had that bound too. | A length passes on no wait at a default, since the job follows those up. | `test_a_default_that_only_a_short_length_fills_gives_no_caveat` |
| Under `--reference` or `--all-kinds`, `--require-covers` failed a cover that another mix of sizes reaches. | The result kept only the coverage of the chosen search. | It takes that of all mixes. | `test_a_cover_counts_in_any_mix_of_sizes` |

**Cost.** Not measured.
