ringcheck_layer(job rc_stretch rc_hunt rc_compiler rc_language rc_report)
