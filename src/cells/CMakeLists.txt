ringcheck_layer(cells rc_stretch)
