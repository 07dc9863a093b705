ringcheck_layer(cells rc_stretch rc_hunt)
