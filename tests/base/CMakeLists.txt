ringcheck_test(base rc_base)
