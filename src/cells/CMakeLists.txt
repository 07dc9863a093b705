ringcheck_layer(cells rc_search rc_hunt)
