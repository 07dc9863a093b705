pkg_check_modules(Z3 REQUIRED IMPORTED_TARGET z3)
ringcheck_layer(induction rc_reference PkgConfig::Z3)
# For Hull::add_to_bounds().
target_compile_options(rc_induction PRIVATE -ftree-vectorize)
