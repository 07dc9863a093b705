find_package(spdlog REQUIRED)
ringcheck_layer(worker rc_scheduler rc_job spdlog::spdlog)
