add_library(rc_lanes_model STATIC lanes_model.cc)
target_include_directories(rc_lanes_model PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(rc_lanes_model PUBLIC rc_base)
