add_library(rc_distrust STATIC fragment_variants.cc hanging_variants.cc trial.cc)
target_compile_definitions(rc_distrust PRIVATE RINGCHECK_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
target_include_directories(rc_distrust PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(rc_distrust PUBLIC rc_induction rc_reference rc_expectations rc_generator)

ringcheck_test(induction rc_distrust SHARDS 8)

foreach(tool prove_ring distrust_induction)
  add_executable(${tool} ${tool}.cc)
  target_link_libraries(${tool} PRIVATE rc_distrust)
endforeach()
