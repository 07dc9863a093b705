# ringcheck_layer(NAME [LIBRARY...]): the sources of the current folder and those in it, as the library rc_NAME.
function(ringcheck_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  add_library(rc_${name} STATIC ${sources})
  target_include_directories(rc_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(rc_${name} PUBLIC ${ARGN})
  set_property(GLOBAL APPEND PROPERTY RINGCHECK_LAYERS rc_${name})
endfunction()

# What the sanitizer builds compile.
add_custom_target(all_tests)
add_custom_target(threaded_tests)

# ringcheck_test(NAME [THREADED] [LIBRARY...] [SHARDS N]): the *_test.cc files of the current folder, as the test
# NAME_test. A THREADED test also runs under ThreadSanitizer. SHARDS deals its cases to N processes in turn. Give a
# program enough that no two of its long cases meet. Those with the most start first.
function(ringcheck_test name)
  cmake_parse_arguments(PARSE_ARGV 1 test THREADED SHARDS "")
  file(GLOB sources CONFIGURE_DEPENDS *_test.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_compile_definitions(${name}_test PRIVATE RINGCHECK_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  target_link_libraries(${name}_test PRIVATE ${test_UNPARSED_ARGUMENTS} GTest::gmock GTest::gtest_main)
  if(test_SHARDS)
    math(EXPR last "${test_SHARDS} - 1")
    foreach(shard RANGE ${last})
      add_test(NAME ${name}_test.${shard} COMMAND ${name}_test)
      set_tests_properties(${name}_test.${shard} PROPERTIES COST ${test_SHARDS}
                           ENVIRONMENT "GTEST_TOTAL_SHARDS=${test_SHARDS};GTEST_SHARD_INDEX=${shard}")
    endforeach()
  else()
    add_test(NAME ${name}_test COMMAND ${name}_test)
  endif()
  add_dependencies(all_tests ${name}_test)
  if(test_THREADED)
    get_directory_property(tests TESTS)
    set_tests_properties(${tests} PROPERTIES LABELS threaded)
    add_dependencies(threaded_tests ${name}_test)
  endif()
endfunction()
