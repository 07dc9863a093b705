ringcheck_test(cells THREADED rc_job rc_lanes_model)

if(RINGCHECK_SANITIZE STREQUAL "thread")  # The other suites run on one thread.
  set_tests_properties(cells_test PROPERTIES ENVIRONMENT "GTEST_FILTER=CellThreads.*")
endif()
