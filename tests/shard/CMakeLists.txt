ringcheck_test(shard THREADED rc_shard rc_lanes_model rc_compiler rc_language rc_generator SHARDS 12)

add_executable(shard_bench EXCLUDE_FROM_ALL shard_bench.cc)
target_link_libraries(shard_bench PRIVATE rc_shard rc_compiler rc_language)
target_include_directories(shard_bench PRIVATE ${PROJECT_SOURCE_DIR}/tests)
