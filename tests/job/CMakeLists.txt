ringcheck_test(job THREADED rc_job rc_reference rc_generator SHARDS 2)
