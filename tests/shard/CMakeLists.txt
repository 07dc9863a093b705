ringcheck_test(shard THREADED rc_shard rc_lanes_model)

add_executable(shard_bench EXCLUDE_FROM_ALL shard_bench.cc)
target_link_libraries(shard_bench PRIVATE rc_shard rc_lanes_model)
