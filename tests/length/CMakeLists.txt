add_library(rc_length_comparison STATIC comparison.cc variants.cc)
target_include_directories(rc_length_comparison PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(rc_length_comparison PRIVATE RINGCHECK_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
target_link_libraries(rc_length_comparison PUBLIC rc_job rc_reference rc_generator)

ringcheck_test(length rc_length_comparison rc_expectations SHARDS 8)

add_executable(compare_lengths compare_lengths.cc)
target_link_libraries(compare_lengths PRIVATE rc_length_comparison)
