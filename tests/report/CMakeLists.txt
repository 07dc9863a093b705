ringcheck_test(report rc_report)
