ringcheck_test(worker THREADED rc_worker rc_lanes_model)

add_executable(stranger stranger.cc)
target_link_libraries(stranger PRIVATE rc_worker)
