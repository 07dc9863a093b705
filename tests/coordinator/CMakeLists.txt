find_package(Boost 1.81 REQUIRED)
ringcheck_test(coordinator rc_coordinator Boost::headers SHARDS 10)
target_link_options(coordinator_test PRIVATE LINKER:--wrap=lchown,--wrap=getaddrinfo)
