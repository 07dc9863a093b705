ringcheck_test(report rc_job)
