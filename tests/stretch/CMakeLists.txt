ringcheck_test(stretch rc_job rc_lanes_model)
