find_package(spdlog REQUIRED)
ringcheck_layer(worker rc_scheduler rc_search rc_compiler rc_language rc_report spdlog::spdlog)
