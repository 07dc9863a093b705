find_package(Boost 1.81 REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(spdlog REQUIRED)

ringcheck_layer(coordinator rc_report rc_net rc_compiler rc_scheduler
                Boost::headers OpenSSL::SSL spdlog::spdlog)

target_compile_definitions(rc_coordinator PRIVATE
  "RINGCHECK_RELEASE=${PROJECT_VERSION_MAJOR},${PROJECT_VERSION_MINOR},${PROJECT_VERSION_PATCH}")

ringcheck_embed(rc_coordinator web_file web)

# Under a sanitizer, 16 of these files take three times as long to compile as any other unit.
set_target_properties(rc_coordinator PROPERTIES UNITY_BUILD_BATCH_SIZE 4)
