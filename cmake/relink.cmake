# Two more programs, linked from the objects of `ringcheck`. Neither is built unless it is asked for.

# z3 exists only as a shared library, so the static program carries a prover that is not static.
add_executable(ringcheck-prover EXCLUDE_FROM_ALL packaging/portable/prover_main.cc)
target_link_options(ringcheck-prover PRIVATE -s LINKER:--gc-sections,--as-needed)
target_link_libraries(ringcheck-prover PRIVATE rc_induction)
add_custom_command(
  OUTPUT prover_files.cc
  COMMAND ${CMAKE_COMMAND} -DPROGRAM=$<TARGET_FILE:ringcheck-prover> -DOUTPUT=prover_files.cc
          -P ${CMAKE_CURRENT_LIST_DIR}/carry.cmake
  DEPENDS ringcheck-prover ${CMAKE_CURRENT_LIST_DIR}/carry.cmake
  VERBATIM)

# ringcheck-portable is static. A layer's own target would bring its shared libraries, so only its file is named.
get_property(layers GLOBAL PROPERTY RINGCHECK_LAYERS)
list(REMOVE_ITEM layers rc_induction)
list(TRANSFORM layers REPLACE ".+" "$<TARGET_FILE:\\0>" OUTPUT_VARIABLE layer_files)
execute_process(COMMAND llvm-config-${RINGCHECK_LLVM} --link-static --libfiles orcjit native passes
                OUTPUT_VARIABLE llvm_files)
separate_arguments(llvm_files UNIX_COMMAND "${llvm_files}")
add_executable(ringcheck-portable EXCLUDE_FROM_ALL $<TARGET_OBJECTS:ringcheck>
               packaging/portable/formatting.cc packaging/portable/static_libc.cc
               packaging/portable/carried_prover.cc prover_files.cc)
target_include_directories(ringcheck-portable PRIVATE src)
add_dependencies(ringcheck-portable ringcheck ${layers})
target_compile_definitions(ringcheck-portable PRIVATE SPDLOG_COMPILED_LIB SPDLOG_FMT_EXTERNAL)
target_link_options(ringcheck-portable PRIVATE -static -s LINKER:--gc-sections,--wrap=dlsym)
target_link_libraries(ringcheck-portable PRIVATE -Wl,--start-group ${layer_files}
                      ${llvm_files} ssl crypto zstd xxhash z tinfo -Wl,--end-group)

# ringcheck-llvm19 lets the tests try LLVM 19 without a second build. Its own objects come before rc_compiler,
# so the linker takes none of the same files from there, and then has no need of the other LLVM.
file(GLOB jit_sources CONFIGURE_DEPENDS src/compiler/jit/*.cc)
add_executable(ringcheck-llvm19 EXCLUDE_FROM_ALL $<TARGET_OBJECTS:ringcheck> ${jit_sources})
add_dependencies(ringcheck-llvm19 ringcheck)
set_target_properties(ringcheck-llvm19 PROPERTIES EXPORT_COMPILE_COMMANDS OFF)
target_include_directories(ringcheck-llvm19 SYSTEM PRIVATE /usr/lib/llvm-19/include)
target_link_libraries(ringcheck-llvm19 PRIVATE -Wl,--as-needed LLVM-19 rc_conform rc_coordinator rc_worker)
