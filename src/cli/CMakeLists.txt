find_package(CLI11 REQUIRED)

# Commands register themselves, so their files belong to the executable and not to a library, from which the
# linker would drop them.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
add_executable(ringcheck ${sources})
target_compile_definitions(ringcheck PRIVATE RINGCHECK_VERSION="${PROJECT_VERSION}")
target_link_libraries(ringcheck PRIVATE rc_conform rc_coordinator rc_worker CLI11::CLI11 nlohmann_json::nlohmann_json)
