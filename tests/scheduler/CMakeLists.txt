add_library(rc_model_fleet STATIC model_fleet.cc model_cells.cc)
target_include_directories(rc_model_fleet PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(rc_model_fleet PUBLIC rc_scheduler rc_cells)

ringcheck_test(scheduler rc_model_fleet)

add_executable(night_model night_model.cc)
target_link_libraries(night_model PRIVATE rc_model_fleet)

add_executable(swarm swarm.cc)
target_link_libraries(swarm PRIVATE rc_scheduler)
