pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET libxxhash)
ringcheck_layer(reference rc_language rc_merge PkgConfig::XXHASH)
