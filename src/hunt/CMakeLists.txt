ringcheck_layer(hunt rc_compiler)
