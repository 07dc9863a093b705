find_package(Boost 1.81 REQUIRED)
find_package(OpenSSL REQUIRED)

ringcheck_layer(net rc_base Boost::headers OpenSSL::SSL)

# Asio's fences repeat what its locks already give, and GCC warns that ThreadSanitizer cannot see them.
if(RINGCHECK_SANITIZE MATCHES "thread")
  target_compile_options(rc_net PUBLIC $<$<CXX_COMPILER_ID:GNU>:-Wno-tsan>)
endif()
