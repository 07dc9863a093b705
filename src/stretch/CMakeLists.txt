ringcheck_layer(stretch rc_cells)
