ringcheck_test(hunt rc_hunt rc_cells rc_compiler rc_reference rc_expectations SHARDS 4)
target_sources(hunt_test PRIVATE ${PROJECT_SOURCE_DIR}/src/cli/operator_new.cc)

add_executable(hunt_bench EXCLUDE_FROM_ALL hunt_bench.cc)
target_link_libraries(hunt_bench PRIVATE rc_hunt rc_compiler rc_language)
target_include_directories(hunt_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)

add_executable(survey_bench EXCLUDE_FROM_ALL survey_bench.cc)
target_link_libraries(survey_bench PRIVATE rc_job)
target_include_directories(survey_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
