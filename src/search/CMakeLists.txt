pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET libxxhash)
ringcheck_layer(search rc_base rc_shard PkgConfig::XXHASH)
