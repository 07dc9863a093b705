ringcheck_test(net rc_net)

add_executable(link_costs link_costs.cc)
target_link_libraries(link_costs PRIVATE rc_net)
