add_executable(test_sim)
add_folders(test_sim *)
target_link_libraries(test_sim PRIVATE ff_sim GTest::gtest_main)
target_precompile_headers(test_sim PRIVATE stage.h)
gtest_discover_tests(test_sim DISCOVERY_MODE PRE_TEST PROPERTIES LABELS sim)

# Any change gives the seeds other runs, so each known issue has a bound: journal/bounded-known-issues.md.
set(wrong_resets
    --allow KnownIssueResets.AClientThatVisitsACutOffSiteTwiceGoesOn:2
    --allow KnownIssueResets.UdpFlowsOfAnIsolatedSiteGoOn:1)
add_test(NAME sim.quick_seeds COMMAND flowfabric simulate --seed 1 --runs 260 --jobs 4 ${wrong_resets}
    --allow KnownIssueDeadlines.ASparseClientAcrossASplitIsResetInTime:2
    --allow KnownIssueRefusals.NewcomersAreAcceptedAfterADeathBesideLostMachines:1)
add_test(NAME sim.seeds_without_shortcuts COMMAND flowfabric simulate --seed 1 --runs 130 --jobs 2 --without drawn
    ${wrong_resets}
    --allow KnownIssueDeadlines.ASparseClientAcrossASplitIsResetInTime:2
    --allow KnownIssueRefusals.NewcomersAreAcceptedAfterADeathBesideLostMachines:1)
set_tests_properties(sim.seeds_without_shortcuts PROPERTIES LABELS sim PROCESSORS 2)
# About half of the quick seeds draw an optional setup, so these make up the usual one's share.
add_test(NAME sim.more_seeds CONFIGURATIONS strict COMMAND flowfabric simulate --seed 261 --runs 260 --jobs 2
    --allow KnownIssueResets.UdpFlowsOfAnIsolatedSiteGoOn:3
    --allow KnownIssueDeadlines.ASparseClientAcrossASplitIsResetInTime:2)
has_strict_form(sim.more_seeds)
# The limit is on CPU time, which a starved machine does not use up.
set(simulate_briefly prlimit --cpu=120 $<TARGET_FILE:flowfabric> simulate)
# One forwarder registers long before the others. It never ends if its moved packets multiply.
add_test(NAME sim.late_registrations COMMAND ${simulate_briefly} --seed 41040638)
add_test(NAME sim.cut_seeds COMMAND flowfabric simulate --seed 1 --runs 60 --kind cut ${wrong_resets}
    --allow KnownIssueDeadlines.ASparseClientAcrossASplitIsResetInTime:4)
add_test(NAME sim.broken_path_seeds COMMAND flowfabric simulate --seed 1 --runs 66 --kind broken-path)
add_test(NAME sim.lossy_path_seeds COMMAND flowfabric simulate --seed 1 --runs 40 --kind lossy-path)
add_test(NAME sim.mutants_apply COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/find_mutants.py --check)
set_tests_properties(sim.quick_seeds sim.cut_seeds sim.broken_path_seeds sim.lossy_path_seeds sim.mutants_apply PROPERTIES LABELS sim)
set_tests_properties(sim.quick_seeds PROPERTIES PROCESSORS 4)
add_test(NAME sim.leftover_votes COMMAND ${simulate_briefly} --seed 77310005 --kind long)
set_tests_properties(sim.late_registrations sim.leftover_votes PROPERTIES LABELS sim)
# The longest start first. CTest would leave one that needs several cores until all the narrower ones had begun.
set_tests_properties(sim.quick_seeds sim.seeds_without_shortcuts PROPERTIES COST 150)
set_tests_properties(sim.cut_seeds sim.broken_path_seeds sim.lossy_path_seeds PROPERTIES COST 50)

add_executable(simulate_alone EXCLUDE_FROM_ALL simulate_alone.cc ${PROJECT_SOURCE_DIR}/cli/lab/simulate.cc)
target_include_directories(simulate_alone PRIVATE ${PROJECT_SOURCE_DIR}/cli/lab)
target_link_libraries(simulate_alone PRIVATE ff_sim CLI11::CLI11)
