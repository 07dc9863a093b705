file(GLOB_RECURSE all_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*.h ${PROJECT_SOURCE_DIR}/src/*.cc)
set(build_id_source ${CMAKE_CURRENT_BINARY_DIR}/build_id.cc)
add_custom_command(
  OUTPUT ${build_id_source}
  COMMAND ${CMAKE_COMMAND} -DSOURCE=${PROJECT_SOURCE_DIR}/src -DOUTPUT=${build_id_source} -P
          ${PROJECT_SOURCE_DIR}/cmake/build_id.cmake
  DEPENDS ${all_sources} ${PROJECT_SOURCE_DIR}/cmake/build_id.cmake
  COMMENT "Hashing the sources for the build id")

find_package(OpenSSL REQUIRED)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
ringcheck_layer(base fmt::fmt nlohmann_json::nlohmann_json Threads::Threads OpenSSL::Crypto PkgConfig::zstd)
target_sources(rc_base PRIVATE ${build_id_source})
