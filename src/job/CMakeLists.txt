ringcheck_layer(job rc_search rc_compiler rc_language rc_report)
