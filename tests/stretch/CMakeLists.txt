ringcheck_test(stretch rc_job rc_lanes_model)

find_package(CLI11 REQUIRED)
add_executable(seed_bench EXCLUDE_FROM_ALL seed_bench.cc)
target_include_directories(seed_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(seed_bench PRIVATE rc_stretch rc_compiler rc_language CLI11::CLI11)
