find_package(spdlog REQUIRED)
pkg_check_modules(XXHASH REQUIRED IMPORTED_TARGET libxxhash)
ringcheck_layer(scheduler rc_net rc_report rc_shard nlohmann_json::nlohmann_json spdlog::spdlog PkgConfig::XXHASH)
