ringcheck_test(search THREADED rc_search rc_lanes_model)
