ringcheck_test(net rc_net)

add_executable(link_costs link_costs.cc)
target_include_directories(link_costs PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(link_costs PRIVATE rc_net)
