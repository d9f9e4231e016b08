# add_fuzzer(NAME USES library [SOURCES file...] [SEEDS folder...]): a libFuzzer program from NAME.cc, and a
# test that replays corpus/NAME, explored/NAME.tar.xz and the other seeds. It makes up no input, so it never fails by chance.
function(add_fuzzer name)
  cmake_parse_arguments(arg "" "" "USES;SOURCES;SEEDS" ${ARGN})
  if(FLOWFABRIC_FUZZ)
    add_executable(fuzz_${name} ${name}.cc ${arg_SOURCES})
    target_link_options(fuzz_${name} PRIVATE -fsanitize=fuzzer)
    add_dependencies(fuzzers fuzz_${name})
    file(GLOB corpus CONFIGURE_DEPENDS corpus/${name})
    # The archive has what earlier searches kept: see scripts/fuzz.
    set(archive ${CMAKE_CURRENT_SOURCE_DIR}/explored/${name}.tar.xz)
    set(inputs ${CMAKE_CURRENT_BINARY_DIR}/inputs/${name})
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${archive})
    file(REMOVE_RECURSE ${inputs})
    file(ARCHIVE_EXTRACT INPUT ${archive} DESTINATION ${inputs})
    file(COPY ${corpus} ${arg_SEEDS} DESTINATION ${inputs})
    add_test(NAME fuzz.${name} COMMAND fuzz_${name} -runs=0 -seed=1 -timeout=60 -artifact_prefix=${name}- ${inputs})
    set_tests_properties(fuzz.${name} PROPERTIES LABELS fuzz)
  else()
    # Never built; it tells clang-tidy the flags.
    add_library(fuzz_${name} OBJECT EXCLUDE_FROM_ALL ${name}.cc)
  endif()
  target_link_libraries(fuzz_${name} PRIVATE ${arg_USES})
  target_include_directories(fuzz_${name} PRIVATE ${PROJECT_SOURCE_DIR})
  target_compile_definitions(fuzz_${name} PRIVATE SOURCE_DIR="${PROJECT_SOURCE_DIR}")
endfunction()

# Finds inputs that crash the parsers; no gain was measured. It is off since it needs Clang and slows all else. Use the
# fuzz preset after changing a parser: see journal/linters-and-fuzzers.md.
option(FLOWFABRIC_FUZZ "Build the libFuzzer targets; the fuzz preset sets this" OFF)
add_custom_target(fuzzers)
file(GLOB scenario_sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/lab/scenario/*.cc)

add_fuzzer(packets USES ff_core)
add_fuzzer(frames USES ff_io)
add_fuzzer(datagram USES ff_core)
add_fuzzer(messages USES ff_core)
add_fuzzer(fabric USES ff_core SOURCES small_fabric.cc)
add_fuzzer(agent_table USES ff_core)
add_fuzzer(node_file USES ff_control SEEDS ${PROJECT_SOURCE_DIR}/packaging/examples)
add_fuzzer(key_file USES ff_control)
add_fuzzer(etcd_values USES ff_control)
add_fuzzer(scenario USES ff_control SOURCES ${scenario_sources} SEEDS ${PROJECT_SOURCE_DIR}/scenarios)
