ringcheck_layer(stretch rc_search)
