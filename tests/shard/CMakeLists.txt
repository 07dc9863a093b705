ringcheck_test(shard rc_shard rc_lanes_model)
