add_library(rc_generator STATIC actions.cc aftermaths.cc alike.cc buffers.cc contrasts.cc datagrams.cc doorbells.cc duplex.cc endless.cc
            event_loops.cc exemptions.cc fabric_actions.cc failures.cc free_form.cc generator.cc handshakes.cc host_races.cc idlers.cc insertions.cc landings.cc
            buffered_calls.cc bystanders.cc consumers.cc crashes.cc gates.cc giving_up.cc leftovers.cc mutants.cc onlookers.cc ways_out.cc
            pending.cc permits.cc pieces.cc probe.cc races.cc recovery.cc reorderings.cc resources.cc rests.cc signals.cc skeletons.cc small_programs.cc standoffs.cc strays.cc survey.cc ticket_draws.cc world.cc
            cut_samples.cc read_backs.cc scenes.cc watchers.cc)
target_include_directories(rc_generator PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(rc_generator PRIVATE RINGCHECK_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
target_link_libraries(rc_generator PUBLIC rc_reference)

ringcheck_test(generator rc_generator)
