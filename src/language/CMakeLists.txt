ringcheck_layer(language rc_base fmt::fmt nlohmann_json::nlohmann_json)
