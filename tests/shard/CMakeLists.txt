ringcheck_test(shard THREADED rc_shard rc_lanes_model)

add_executable(table_bench EXCLUDE_FROM_ALL table_bench.cc)
target_link_libraries(table_bench PRIVATE rc_shard)
