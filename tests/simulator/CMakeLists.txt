add_library(rc_simulator STATIC catalog.cc coordinator.cc disk.cc faults.cc judge.cc machine.cc names.cc network.cc night.cc
                                scenario.cc store.cc stories.cc storm.cc world.cc)
target_include_directories(rc_simulator PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(rc_simulator PRIVATE RINGCHECK_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
target_link_libraries(rc_simulator PUBLIC rc_worker)

ringcheck_test(simulator rc_simulator SHARDS 4)

add_executable(simulate_nights simulate_nights.cc)
target_link_libraries(simulate_nights PRIVATE rc_simulator)
