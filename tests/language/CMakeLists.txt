ringcheck_test(language rc_generator)
