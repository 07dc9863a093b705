pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET libxxhash)
ringcheck_layer(shard rc_base PkgConfig::XXHASH)
