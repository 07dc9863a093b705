ringcheck_layer(merge rc_language)
