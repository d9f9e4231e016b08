find_package(GTest REQUIRED)
include(GoogleTest)
set(pytest /usr/bin/python3 -B -m pytest -q)  # Debian's, which has python3-pytest.
# The job slots of a test that runs a whole fabric and judges deadlines in real time. On fewer cores it runs alone. With their
# bursts, eight at once are too many for 32 virtual cores.
set(fabric_cores 12)
# A fabric in network namespaces has a few dozen players, and keeps one or two cores busy.
set(namespace_cores 6)
# A drill in slow motion. It keeps about one core busy, and with fewer its clock waits.
set(drill_cores 2)

# The tests that CI too runs with STRICT=1. Add one after 20 strict runs on a crowded machine with no failure.
set(strict_in_ci
    control.handover
)

# has_strict_form(TEST...): `scripts/test strict` runs them. See "Tests and real time" in docs/internals/testing.md.
function(has_strict_form)
  set_property(TEST ${ARGN} APPEND PROPERTY LABELS strict)
  foreach(test ${ARGN})
    if(test IN_LIST strict_in_ci)
      set_property(TEST ${test} APPEND PROPERTY ENVIRONMENT STRICT=1)
    endif()
  endforeach()
endfunction()

add_custom_target(unit_tests)

# add_unit_tests(FOLDER LIBRARY): one GoogleTest program from the folder's .cc files.
function(add_unit_tests folder library)
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cc)
  add_executable(test_${folder} ${sources})
  target_link_libraries(test_${folder} PRIVATE ${library} GTest::gmock GTest::gtest_main rapidcheck)
  target_include_directories(test_${folder} PRIVATE ${PROJECT_SOURCE_DIR})
  target_compile_definitions(test_${folder} PRIVATE SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  gtest_discover_tests(test_${folder} DISCOVERY_MODE PRE_TEST PROPERTIES LABELS unit)
  add_dependencies(unit_tests test_${folder})
endfunction()

add_unit_tests(packet ff_core)
add_unit_tests(hashing ff_core)
add_unit_tests(membership ff_core)
add_unit_tests(wire ff_core)
if(FLOWFABRIC_IPSEC_MB AND ipsec_mb)
  add_test(NAME wire.without_aes_ni COMMAND qemu-x86_64 -cpu qemu64 $<TARGET_FILE:test_wire> --gtest_filter=Gmac*)
endif()
add_unit_tests(table ff_core)
add_unit_tests(fabric ff_core)
target_sources(test_fabric PRIVATE fuzz/small_fabric.cc ${PROJECT_SOURCE_DIR}/lab/sim/shortcuts.cc)
target_link_libraries(test_fabric PRIVATE absl::strings)
target_precompile_headers(test_fabric PRIVATE <gmock/gmock.h> fabric/wired_fabric.h)
add_unit_tests(io ff_io)
add_unit_tests(control ff_control)
add_unit_tests(node ff_node)
add_unit_tests(lab "ff_lab;ff_sim")
add_unit_tests(drill ff_lab)
add_unit_tests(xdp "ff_node;ff_lab")
add_unit_tests(bench ff_core)
target_sources(test_bench PRIVATE ${PROJECT_SOURCE_DIR}/bench/hosts.cc)
# The large programs are compiled eight files at a time, so a private name must be unique in its folder.
set_target_properties(test_fabric test_control test_node PROPERTIES UNITY_BUILD ${FLOWFABRIC_UNITS})
set(with_common_names amplification crowded_datagrams fast_open flood half_open_hold handover_tables hold kernel_echo
    ledger many_hosts nudger odd_packets orphaned_host players probes unseen_packets verdicts yields)
list(TRANSFORM with_common_names REPLACE ".+" "fabric/\\0_test.cc")
set_source_files_properties(${with_common_names} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
add_subdirectory(sim)
add_subdirectory(linux_tcp)

# Real programs and the kernel's own TCP, in network namespaces. They need root, and they judge deadlines.
file(GLOB kernel_tests CONFIGURE_DEPENDS kernel/test_*.py)
foreach(file ${kernel_tests})
  string(REGEX REPLACE ".*/test_(.*)\\.py" "kernel.\\1" name ${file})
  add_test(NAME ${name} COMMAND ${pytest} -p no:cacheprovider ${file})
  set_tests_properties(${name} PROPERTIES LABELS kernel PROCESSORS ${namespace_cores} TIMEOUT 1200
                       ENVIRONMENT FLOWFABRIC=$<TARGET_FILE:flowfabric>)
  has_strict_form(${name})
endforeach()
add_subdirectory(control)
add_subdirectory(fuzz)
add_subdirectory(dissector)
add_subdirectory(package)
add_subdirectory(kubernetes)

file(GLOB scenarios CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/scenarios/*.toml)
# The product itself comes so near to a limit here that a strict run could fail by chance: see journal/strict-drills.md.
set(with_margins slow-router-stock-tcp)
foreach(scenario ${scenarios})
  cmake_path(GET scenario STEM name)
  if(name IN_LIST with_margins)
    add_test(NAME drill.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/drill/real_time.py $<TARGET_FILE:flowfabric> ${scenario})
    set_tests_properties(drill.${name} PROPERTIES LABELS drill PROCESSORS 8 TIMEOUT 180)
  else()
    add_test(NAME drill.${name} COMMAND flowfabric drill ${scenario} --slow auto --allow-known-issues --allow-excused)
    set_tests_properties(drill.${name} PROPERTIES LABELS drill PROCESSORS ${drill_cores} TIMEOUT 900)
  endif()
endforeach()
add_test(NAME scripts.real_time COMMAND ${pytest} ${CMAKE_CURRENT_SOURCE_DIR}/drill/test_real_time.py)
add_test(NAME scripts.show_failures COMMAND ${pytest} ${CMAKE_CURRENT_SOURCE_DIR}/drill/test_show_failures.py)
add_test(NAME scripts.stalls COMMAND ${pytest} ${CMAKE_CURRENT_SOURCE_DIR}/drill/test_stalls.py)
add_test(NAME drill.statuses COMMAND ${pytest} ${CMAKE_CURRENT_SOURCE_DIR}/drill/test_statuses.py)
set_tests_properties(drill.statuses PROPERTIES LABELS drill PROCESSORS 4 ENVIRONMENT FLOWFABRIC=$<TARGET_FILE:flowfabric>)
add_test(NAME drill.command
         COMMAND /usr/bin/python3 -B -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/drill/test_drill_command.py)
set_tests_properties(drill.command PROPERTIES LABELS drill PROCESSORS ${drill_cores} TIMEOUT 900
                     ENVIRONMENT FLOWFABRIC=$<TARGET_FILE:flowfabric>)
# It checks every packet, and so fails if the benchmarks' stand-ins no longer open a flow.
add_test(NAME bench.engine COMMAND flowfabric-bench engine --millions 1 --packets 100000)
add_test(NAME bench.capacity COMMAND ${pytest} ${CMAKE_CURRENT_SOURCE_DIR}/drill/test_capacity.py)
add_test(NAME bench.cost COMMAND ${pytest} ${CMAKE_CURRENT_SOURCE_DIR}/drill/test_cost.py)
add_test(NAME bench.phases COMMAND ${pytest} ${CMAKE_CURRENT_SOURCE_DIR}/drill/test_phases.py)
set_tests_properties(bench.phases PROPERTIES LABELS drill PROCESSORS ${drill_cores} TIMEOUT 900
                     ENVIRONMENT FLOWFABRIC=$<TARGET_FILE:flowfabric>)
add_test(NAME scripts.known_issues COMMAND ${pytest} -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/drill/test_known_issues_check.py)
add_test(NAME drill.slow_motion COMMAND ${pytest} ${CMAKE_CURRENT_SOURCE_DIR}/drill/test_slow_motion.py)
set_tests_properties(drill.slow_motion PROPERTIES LABELS drill PROCESSORS 4 TIMEOUT 900 COST 100
                     ENVIRONMENT "FLOWFABRIC=$<TARGET_FILE:flowfabric>;DRILL_TWIN=$<TARGET_FILE:drill_twin>")
add_test(NAME drill.spread COMMAND ${pytest} -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/drill/test_spread.py)
# Its machines' clocks have a fixed factor, and wait for nobody.
set_tests_properties(drill.spread PROPERTIES LABELS drill PROCESSORS 4 TIMEOUT 900
                     ENVIRONMENT FLOWFABRIC=$<TARGET_FILE:flowfabric>)
add_subdirectory(twin)
include(shortcuts.cmake)
add_subdirectory(independent)
set_tests_properties(kernel.flood PROPERTIES PROCESSORS 16)
set_tests_properties(kernel.churn PROPERTIES RUN_SERIAL TRUE)
# These hold the promises' own deadlines, and Linux's TCP cannot be slowed.
set_tests_properties(kernel.site_loss kernel.slow_router PROPERTIES RUN_SERIAL TRUE)

# The longest start first, so that none is left to run on by itself.
set_tests_properties(drill.spread drill.command PROPERTIES COST 200)
set_tests_properties(kernel.uplinks kernel.host_firewall PROPERTIES COST 120)
set_tests_properties(kernel.flood PROPERTIES COST 90)
set_tests_properties(kernel.gateways kernel.nudge kernel.targets kernel.host PROPERTIES COST 80)
set_tests_properties(kernel.routes kernel.many_flows kernel.neighbours kernel.source_check kernel.kernel_path
                     kernel.fixed_ports kernel.vanished_servers PROPERTIES COST 30)
