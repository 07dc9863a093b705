ringcheck_layer(conform rc_job)
