ringcheck_layer(hunt rc_search rc_compiler)
