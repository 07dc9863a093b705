find_package(Boost 1.81 REQUIRED)
find_package(OpenSSL REQUIRED)

ringcheck_layer(net rc_base Boost::headers OpenSSL::SSL)
