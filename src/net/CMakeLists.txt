find_package(Boost 1.81 REQUIRED)
find_package(OpenSSL REQUIRED)

file(GLOB_RECURSE all_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*.h ${PROJECT_SOURCE_DIR}/src/*.cc)
set(build_id_source ${CMAKE_CURRENT_BINARY_DIR}/build_id.cc)
add_custom_command(
  OUTPUT ${build_id_source}
  COMMAND ${CMAKE_COMMAND} -DSOURCE=${PROJECT_SOURCE_DIR}/src -DOUTPUT=${build_id_source} -P
          ${PROJECT_SOURCE_DIR}/cmake/build_id.cmake
  DEPENDS ${all_sources} ${PROJECT_SOURCE_DIR}/cmake/build_id.cmake
  COMMENT "Hashing the sources for the build id")

ringcheck_layer(net rc_base Boost::headers OpenSSL::SSL)
target_sources(rc_net PRIVATE ${build_id_source})

# Asio's fences repeat what its locks already give, and GCC warns that ThreadSanitizer cannot see them.
if(RINGCHECK_SANITIZE MATCHES "thread")
  target_compile_options(rc_net PUBLIC $<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)
endif()
