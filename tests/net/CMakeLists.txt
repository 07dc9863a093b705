ringcheck_test(net rc_net)
