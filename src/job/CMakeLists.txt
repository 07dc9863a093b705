ringcheck_layer(job rc_cells rc_hunt rc_cycles rc_compiler rc_language rc_induction rc_report)
