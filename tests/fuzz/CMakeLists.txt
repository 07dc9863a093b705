# ringcheck_fuzz(NAME [LIBRARY...]): NAME_fuzz.cc, which defines the two functions of fuzz/target.h.
#
# The test NAME_fuzz_test gives it the same mutations on every run. A clang build with `fuzzer-no-link` in
# RINGCHECK_SANITIZE also makes NAME_fuzzer, for libFuzzer. See README.md.
add_library(rc_fuzz_driver OBJECT driver.cc)
target_include_directories(rc_fuzz_driver PUBLIC ${PROJECT_SOURCE_DIR}/tests)

function(ringcheck_fuzz name)
  add_library(${name}_fuzz OBJECT ${name}_fuzz.cc)
  target_include_directories(${name}_fuzz PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(${name}_fuzz PRIVATE RINGCHECK_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  target_link_libraries(${name}_fuzz PUBLIC ${ARGN})

  add_executable(${name}_fuzz_test)
  target_link_libraries(${name}_fuzz_test PRIVATE ${name}_fuzz rc_fuzz_driver)
  add_test(NAME ${name}_fuzz_test COMMAND ${name}_fuzz_test)
  add_dependencies(all_tests ${name}_fuzz_test)

  if(RINGCHECK_SANITIZE MATCHES "fuzzer")
    add_executable(${name}_fuzzer)
    target_link_libraries(${name}_fuzzer PRIVATE ${name}_fuzz)
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer)
  endif()
endfunction()

ringcheck_fuzz(variant rc_generator rc_listing)
ringcheck_fuzz(frame rc_scheduler)
ringcheck_fuzz(trace rc_generator rc_reference)
