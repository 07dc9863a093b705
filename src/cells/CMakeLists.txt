ringcheck_layer(cells rc_search)
