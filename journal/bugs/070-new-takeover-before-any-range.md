# A new leader dealt a range that its predecessor had

State: fixed

- **Found by** longer runs of the seeded storms: three of 1,000 failed a check, and began their lap again. No answer was wrong.
- **Cause.** A member that took over at the very start of a lap of ranges knew of no other owner, so it waited for nobody's stock. It dealt the first range again, and then took a gift from the old leader.
- **Fix.** A new leader also waits for the stock of the last one, unless that is lost.
- **Cost.** A round trip.
- **Test.** Seeds 79 and 806 of `Chaos.NoMixOfFaultsChangesTheAnswerOrFailsACheck`.
