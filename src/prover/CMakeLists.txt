add_executable(ringcheck-prover main.cc)
target_link_libraries(ringcheck-prover PRIVATE rc_induction)
