ringcheck_test(conform rc_conform rc_generator)
