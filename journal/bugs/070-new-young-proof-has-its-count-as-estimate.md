# A young proof's estimate was the count that it already had

State: fixed

- **Found by** a tester of cells (a model). It came with [the estimates of cells](070-58-proof-has-no-estimate.md). For its first 15 s, a proof of 1e8 states expected no more than it had, and said that under 0.1 s was left.
- **Cause.** A ring that still fills is told by its latest values being wider than the mean. But the line's first move measures all values so far, so the two were equal. And a forecast that the count had passed was lifted to the count.
- **Fix.** Neither gives an estimate, so the one from smaller sizes shows.
- **Cost.** A steady proof has its range one audit later.
- **Test.** `CellForecast.AYoungProofDoesNotTakeItsCountForItsSize`.
