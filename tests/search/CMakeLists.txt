ringcheck_test(search THREADED rc_job rc_lanes_model)

if(RINGCHECK_SANITIZE STREQUAL "thread")  # The other suites run on one thread.
  set_tests_properties(search_test PROPERTIES ENVIRONMENT "GTEST_FILTER=Threads.*:Checks.*")
endif()

find_package(CLI11 REQUIRED)
add_executable(group_bench EXCLUDE_FROM_ALL group_bench.cc)
target_include_directories(group_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(group_bench PRIVATE rc_cells rc_compiler rc_language CLI11::CLI11)
