# A short form of the independent check. `tests/independent/run --seed N` is the whole of it.
set(run ${CMAKE_CURRENT_SOURCE_DIR}/run --program $<TARGET_FILE:flowfabric> --jobs 1 --edges 0 --corners 0
        --workloads 0 --networks 0 --nat-runs 0 --openings 0 --routed-runs 0 --features 0)
add_test(NAME independent.drills COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/twins.py $<TARGET_FILE:flowfabric> $<TARGET_FILE:drill_twin>)
set_tests_properties(independent.drills PROPERTIES LABELS drill PROCESSORS ${drill_cores} TIMEOUT 900 COST 30)
add_test(NAME independent.kernel COMMAND ${run} --drills 0 --kernel-runs 1 --length-ms 2000 --allow-standstills)
set_tests_properties(independent.kernel PROPERTIES LABELS kernel PROCESSORS 16 TIMEOUT 300)
has_strict_form(independent.kernel)
