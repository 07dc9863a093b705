ringcheck_layer(cycles rc_compiler rc_reference rc_shard)
