ringcheck_layer(shard rc_base)
