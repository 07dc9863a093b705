ringcheck_test(cells THREADED rc_job rc_lanes_model)
set_tests_properties(cells_test PROPERTIES COST 100)  # It is the longest, so it starts first.

if(RINGCHECK_SANITIZE STREQUAL "thread")  # The other suites run on one thread.
  set_tests_properties(cells_test PROPERTIES ENVIRONMENT "GTEST_FILTER=CellThreads.*")
endif()
