ringcheck_test(worker THREADED rc_worker rc_lanes_model)
