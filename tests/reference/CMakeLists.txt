ringcheck_test(reference rc_reference rc_expectations rc_generator SHARDS 3)
