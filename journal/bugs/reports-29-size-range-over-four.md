# A size range was wider than a factor of four
State: fixed

Found by a tester of the record of requests (a model).

**How it showed.** 15,000,000 to 63,000,000.

**Cause.** The factor was tested before both ends were rounded outwards.

**Fix.** It is tested after.

**Cost.** None.

**Test.** `Forecast.IsAtMostAFactorOfFourWideAsItIsShown` in tests/search/forecast_test.cc.
