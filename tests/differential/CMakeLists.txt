add_library(rc_comparison STATIC comparison.cc pulled.cc situations.cc)
target_include_directories(rc_comparison PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(rc_comparison PUBLIC rc_compiler rc_reference)

add_library(rc_dead_rules STATIC dead_rules.cc)
target_include_directories(rc_dead_rules PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(rc_dead_rules PUBLIC rc_reference)

ringcheck_test(differential rc_comparison rc_dead_rules rc_expectations rc_generator SHARDS 32)

add_executable(compare_variants compare_variants.cc)
target_link_libraries(compare_variants PRIVATE rc_comparison rc_dead_rules rc_expectations rc_generator)

add_executable(state_costs state_costs.cc)
target_include_directories(state_costs PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(state_costs PRIVATE rc_job)
