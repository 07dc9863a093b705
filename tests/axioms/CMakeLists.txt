add_library(rc_axioms STATIC axioms.cc executions.cc judgement.cc)
target_link_libraries(rc_axioms PUBLIC rc_generator)

ringcheck_test(axioms rc_axioms SHARDS 4)

add_executable(compare_axioms compare_axioms.cc)
target_link_libraries(compare_axioms PRIVATE rc_axioms)
