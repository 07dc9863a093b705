ringcheck_layer(merge rc_base)
